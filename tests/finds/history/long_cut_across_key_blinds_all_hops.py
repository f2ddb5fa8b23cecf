"""N3200. Promise 4: a tap's own trouble excuses only what it can explain.

The witness of `ids` is cut off from 1 to 47 s, and the chain gets a new key at 2 s. The link from the tagger to the
firewall, whose taps are healthy, drops packets from 41 to 45 s. With `--control` there is no new key.
"""

# Open: N3200
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (1, lambda: cluster.cut("witness-2")),
            (2, lambda: CONTROL or cluster.attempt("chain", "rotate-key", "web")),
            (47, lambda: cluster.mend("witness-2")),
        ]
        start = web.traffic(40, 52, lambda at, n: 41 <= at < 45 and n % 8 == 0 and ("drop", "tagger>fw"), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
