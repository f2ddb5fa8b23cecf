"""N2807. chains.md: a new key leaves "No gap". Promise 4: a tap's trouble excuses only what it can explain.

The chain gets a new key at 1 s and at 31 s. The firewall's witness is cut off from 28 to 41 s. The last link, whose
taps are both healthy, injects packets. With `--control` there is no first key.
"""

# Open: N2807
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (1, lambda: CONTROL or cluster.run("chain", "rotate-key", "web")),
            (28, lambda: cluster.cut("witness-1")),
            (31, lambda: cluster.attempt("chain", "rotate-key", "web")),
            (41, lambda: cluster.mend("witness-1")),
        ]
        start = web.traffic(40, 50, lambda at, n: ("inject", "ids>exit") if 30 <= at < 46 and n % 8 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
