"""N3203. install.md: on a reload a witness in the kernel hands its logs to its next process, and misses no packet.

The tagger is cut off from 1 to 21 s, so the chain is behind. `ids` drops packets from 3 to 7 s. The chain is removed at
9 s, and the witness of `ids` is reloaded at 17 s. With `--control` the chain is not removed.
"""

# Open: N3203
# Shows: by timing
import os
import signal
import time

from harness import CONTROL, Chain, Cluster, main, untold


def reload(cluster, node):
    old, deadline = cluster.processes[node], time.time() + 10
    old.send_signal(signal.SIGUSR2)
    while not os.path.exists(f"{cluster.data}/state/{node}/handover"):
        assert time.time() < deadline, "the witness did not step down"
        time.sleep(0.01)
    time.sleep(0.5)
    cluster.start(node)
    old.wait(35)


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (1, lambda: cluster.cut("tagger-1")),
            (9, lambda: CONTROL or cluster.attempt("chain", "remove", "web")),
            (17, lambda: reload(cluster, "witness-2")),
            (21, lambda: cluster.mend("tagger-1")),
        ]
        start = web.traffic(40, 26, lambda at, n: 3 <= at < 7 and n % 8 == 0 and ("drop", "ids"), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
