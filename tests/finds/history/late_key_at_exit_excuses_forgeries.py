"""N2610. The manual gives a new key "No gap". Promise 4: a tap's trouble excuses only its own time.

The chain gets a new key while its exit is cut off. From 27 to 31 s after the cut has ended, a function that may drop,
and has blocked nothing, forges packets. `--control` leaves the cut out.
"""

# Open: N2610
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, untold


def job():
    web = Chain(keys={"fw": "may_drop = true"})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [(2, lambda: background(cluster.attempt, "chain", "rotate-key", "web"))]
        if not CONTROL:
            steps = [(1, lambda: cluster.cut("exit-1")), *steps, (13, lambda: cluster.mend("exit-1"))]
        start = web.traffic(20, 46, lambda at, n: ("inject", "fw") if 40 <= at < 44 and n % 4 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
