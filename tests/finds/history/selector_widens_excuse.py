"""N2606. Promise 4: "A tap's own trouble excuses only what it can explain".

`ids` selects port 53. While the witness of `fw` is down, the link from `ids` to the exit injects packets to that port.
`--control` leaves the selector out.
"""

# Open: N2606
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain(keys={} if CONTROL else {"ids": 'select = ["udp port 53"]'})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [(2, lambda: cluster.kill("witness-1")), (8, lambda: cluster.start("witness-1"))]
        start = web.traffic(40, 12, lambda at, n: ("inject", "ids>exit") if 3 <= at < 7 and n % 8 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
