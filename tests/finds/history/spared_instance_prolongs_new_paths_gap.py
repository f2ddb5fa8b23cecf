"""N3403. Promise 4: a tap's own trouble excuses only what it can explain.

The witness of `ids` is cut off from 1 to 20 s. One of the firewall's two witnesses dies at 15 s, and the firewall gets
a `select` at 18 s. From 40 to 50 s the link below it alters 20 packets that passed the dead witness's instance.
With `--control` nothing is cut off.
"""

# Open: N3403
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, untold


def job():
    web = Chain(stages={"tagger": [1], "fw": [1, 3], "ids": [2], "exit": [1]}, keys={"chain": 'flows = "connection"'})
    web.use = dict(web.stages)
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys["fw"] = 'select = ["udp"]'
        steps = [
            (1, lambda: CONTROL or cluster.cut("witness-2")),
            (15, lambda: cluster.kill("witness-1")),
            (18, lambda: background(cluster.attempt, "chain", "apply", cluster.chain_file(web))),
            (20, lambda: CONTROL or cluster.mend("witness-2")),
        ]
        start = web.traffic(12, 58, lambda at, n: 40 <= at < 50 and n % 6 == 0 and ("modify", "fw>ids"), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
