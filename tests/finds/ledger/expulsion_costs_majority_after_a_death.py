"""N2648. An expulsion just after a ledger node has failed is accepted, and costs every group its majority.

Promise (docs/reference/install.md): "The cluster refuses an expulsion that would cost a group its majority ... Nodes
that are down or catching up do not count."

Trigger: the expulsion comes at once. With --control it comes 4 s later."""

# Open: N2648
# Shows: by timing
import time

from harness import CONTROL, LEDGERS, main, wait


def scene(f):
    for node in LEDGERS[3:]:
        del f.nodes[node]
    f.head += "replicas = 3\n"
    f.boot()
    for _ in range(6):
        time.sleep(1)
        leader = f.group(0)["leader"]
        failed, expelled = (node for node in LEDGERS[:3] if node != leader)
        f.pause(failed)
        time.sleep(4 if CONTROL else 0)
        code, body = f.ask(f"/v1/operator/servers/{f.nodes[expelled]['host']}/expel", "POST", timeout=40)
        if code != 409:
            stopped = wait(lambda: f.ask("/v1/operator/status")[0] != 200, 10)
            return stopped, f"expected 409; got {code}, and the cluster {'stopped' if stopped else 'went on'}"
        f.resume(failed)
        assert f.healthy()
    return False, body["error"]


main(scene)
