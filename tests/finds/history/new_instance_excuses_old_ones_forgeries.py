"""H311. networks.md, Instances: "These changes leave no gap"; promise 4: a tap's own trouble excuses only what it
can explain.

`fw` may drop, and its chain is over 33 s old. The operator adds a second instance, which never gets a packet.
Packets that the FIRST instance then forges, under a witness that has never had trouble, get no finding. `--control`
adds no instance. """

# Open: H311
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain(keys={"fw": "may_drop = true"})
    with Cluster(web) as cluster:
        steps = [] if CONTROL else [(36, lambda: cluster.apply(web, fw=[1, 3]))]
        start = web.traffic(200, 52, lambda at, n: ("inject", "fw") if 33 < at < 49 and n % 100 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
