"""H1116. A ledger node that restarts while its disk is full exits, where 207f277 waited for room.

Promise (docs/failures.md, "A disk is full"): "`status` names the node. Make room. Its replicas carry on by
themselves." docs/replication.md: it "reopens the store every second, and recovers as from a restart once that
works."

Trigger: the node is restarted with `run` while its disk is full, and room is made 5 s later. With --control it is
not restarted. """

# Open: H1116
# Shows: by timing
import subprocess
import time

from harness import CONTROL, main, need

NODE = "ledger-5"


def scene(f):
    f.folder(NODE).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "disk", f.folder(NODE)], check=True)
    f.mounts.append(f.folder(NODE))
    f.boot()
    f.traffic()
    filler = f.folder(NODE) / "filler"
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=4k"], capture_output=True)
    need(lambda: "waiting for room" in f.log(NODE), 40, "a full disk")
    if not CONTROL:
        f.stop(NODE)
        f.start(NODE)
    time.sleep(5)
    problem = f.status()["problems"][0]
    filler.unlink()
    healed = f.healthy(20)
    return (
        not healed,
        (
            f"expected the node to wait for room and carry on; status said {problem!r}, its exit code is "
            f"{f.processes[NODE].poll()}, and with room the cluster is {f.status()['health']}"
        ),
    )


main(scene)
