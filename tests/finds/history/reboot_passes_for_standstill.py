"""N3201. Promise 4: a tap's own trouble excuses only its own time, and only what it can explain.

The edge server is cut off from 2 to 11 s, so a spare takes the chain and waits for its taps. The machine of the last
witness reboots at 6 s: its process is killed, and comes back with a boot clock that has begun again. The link from the
tagger to the firewall drops packets from 3 to 11 s. With `--control` only the process restarts.
"""

# Open: N3201
# Shows: by timing
import subprocess
import time

from harness import CONTROL, PROGRAM, Chain, Cluster, main, untold

EDGE = ["verifier-1", "tagger-1", "exit-1"]


def reboot(cluster, node):
    cluster.kill(node)
    back = 0 if CONTROL else int(time.monotonic()) - 10
    cluster.processes[node] = subprocess.Popen(
        ["unshare", "--time", f"--boottime=-{back}", f"--monotonic=-{back}"]
        + [PROGRAM, "run", node, "--settings", cluster.file],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        group=cluster.ports[node],
    )


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (2, lambda: [cluster.cut(node) for node in EDGE]),
            (6, lambda: reboot(cluster, "witness-2")),
            (11, lambda: [cluster.mend(node) for node in EDGE]),
        ]
        start = web.traffic(40, 18, lambda at, n: 3 <= at < 11 and n % 16 == 0 and ("drop", "tagger>fw"), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
