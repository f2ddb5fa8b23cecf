"""A staged chain that goes live before it has had a verifier keeps the operator's list of chains behind for good.

Promise (api.md, Freshness): "An idle chain is not behind. Nor is a removed one, once every block has its verdict."
Trigger: the verifier is down from before the chain is staged until it is live. Control: it is back before that.
"""

# Open: N2027
# Shows: by timing

import subprocess
import time

from harness import CONTROL, ask, get, main, wait_for

ADD = ("chain add web --tenant a --vni 7 --tagger tagger-1 --exit exit-1 --tagger-at in0:rx --exit-at out0:tx "
       "--function fw=witness-1 --enters fw=fw0:tx --leaves fw=fw0:rx --staged").split()


def stage(cluster):
    cluster.add_tenant("a")
    for name in ("in", "fw", "out"):
        subprocess.run(["ip", "link", "add", name + "0", "type", "veth", "peer", "name", name + "1"], check=True)
        for end in "01":
            subprocess.run(["ip", "link", "set", name + end, "addrgenmode", "none"], check=True)
            subprocess.run(["ip", "link", "set", name + end, "up"], check=True)
    cluster.run(*ADD, "--wait")


def go_live(cluster):
    listed = get(cluster.operator, "/v1/operator/chains")["chains"][0]
    spec = {**listed.get("spec", listed), "staged": False}
    assert ask(cluster.operator, "POST", "/v1/operator/apply", {"chains": [spec]})[0] == 200


def body(cluster):
    def bring_back():
        cluster.start("verifier-1")
        wait_for(lambda: ask(cluster.operator, "GET", "/v1/chains/web/verdicts")[0] == 200, 30, "a verifier")

    cluster.kill("verifier-1")
    time.sleep(5)
    stage(cluster)
    if CONTROL:
        bring_back()
    go_live(cluster)
    if not CONTROL:
        bring_back()
    cluster.wait_healthy()
    for _ in range(30):
        time.sleep(1)
        if not (behind := get(cluster.operator, "/v1/chains?replaced=true")["freshness"]["behind"]):
            break
    print(*cluster.cli(cluster.operator, "chains")[1:])
    status, answer = ask(cluster.operator, "GET", "/v1/chains/web/verdicts?chain_id=1")
    return behind or status == 503, (f"in a healthy cluster, the list is behind: {behind}; a read of the trial is a "
                                     f"{status} {answer.get('error', '')}")


main(body)
