"""N3401. chains.md: a packet "that entered under `may_drop` may still be held for 30 s".

A firewall holds ten UDP packets for 12 s. Meanwhile its `may_drop` is narrowed to `drop tcp`, while the exit is paused
for 36 s. With `--control` the exit is not paused.
"""

# Open: N3401
# Shows: by timing
import time

from harness import CONTROL, Cluster, background, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def play(web, frame):
    web.take(frame, FW_IN)
    web.take(frame, FW_OUT, EXIT, after=12 * (port_of(frame) < 1000))


def job():
    web = Played(play, fw="may_drop = true")
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        time.sleep(36)  # A new chain has an excuse of its own.
        web.keys["fw"] = 'allow = ["drop tcp"]'
        steps = [(1 + n / 10, udp(900 + n, b"held")) for n in range(10)]
        steps += [(6, lambda: background(cluster.attempt, "chain", "apply", cluster.chain_file(web)))]
        steps += [] if CONTROL else [(5, lambda: cluster.pause("exit-1")), (41, lambda: cluster.resume("exit-1"))]
        start = web.run(45, steps)
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return bool(kinds), f"expected no finding; got {dict(kinds)}"


main(job)
