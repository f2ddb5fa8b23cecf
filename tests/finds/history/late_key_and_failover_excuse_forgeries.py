"""N2744. Promise 4: "A tap's own trouble excuses only what it can explain".

The exit hears of a new key 11 s late. 12 s after it has, the verifier is killed, and 15 s later the firewall forges
packets. Its own witness never fails. `--control` leaves the kill out.
"""

# Open: N2744
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, untold


def job():
    web = Chain(keys={"fw": "may_drop = true"})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (1, lambda: cluster.cut("exit-1")),
            (2, lambda: background(cluster.attempt, "chain", "rotate-key", "web")),
            (13, lambda: cluster.mend("exit-1")),
            (25, lambda: CONTROL or cluster.kill("verifier-1")),
        ]
        start = web.traffic(20, 46, lambda at, n: ("inject", "fw") if 40 <= at < 44 and n % 4 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
