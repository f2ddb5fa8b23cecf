"""N3065. Promise 4: a tap's own trouble excuses only its own time.

The tagger is cut off from 2 to 20 s, so the chain is behind. The firewall's first instance drops packets from 4 to 9 s.
Its witness is cut off only from 18 to 27 s, and the verifier is killed at 19 s. With `--control` no witness is cut off.
"""

# Open: N3065
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain(stages={"tagger": [1], "fw": [1, 2], "exit": [1]})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (2, lambda: cluster.cut("tagger-1")),
            (18, lambda: CONTROL or cluster.cut("witness-1")),
            (19, lambda: cluster.kill("verifier-1")),
            (20, lambda: cluster.mend("tagger-1")),
            (27, lambda: CONTROL or cluster.mend("witness-1")),
        ]
        start = web.traffic(40, 33, lambda at, n: 4 <= at < 9 and n % 10 == 0 and ("drop", "fw"), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
