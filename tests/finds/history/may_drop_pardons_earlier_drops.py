"""N2400. The manual: "Each log is judged by the settings of its time".

A function that may not drop drops all packets for 2.5 s. Half a second later it is given `may_drop`.
`--control` gives that to the other function.
"""

# Open: N2400
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys["fw" if CONTROL else "ids"] = "may_drop = true"
        steps = [(6, lambda: cluster.apply(web))]
        start = web.traffic(20, 11, lambda at, n: ("drop", "ids") if 3 <= at < 5.5 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
