"""H305. Promise 4: "A tap's own trouble excuses only what it can explain"; networks.md, Instances: with one
instance silent, "the chain goes on without it".

A chain has two taggers, which both carry traffic. The second is paused for 8 s. A link drops packets that the FIRST
tagger logged, on the way to a function whose only witness is healthy. A silent tagger can explain no missing packet
of another's, yet they get no finding. `--control` pauses nothing. """

# Open: H305
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain(stages={"tagger": [1, 2], "fw": [1], "ids": [2], "exit": [1]})
    web.use["tagger"] = [1, 2]
    with Cluster(web) as cluster:
        steps = [] if CONTROL else [(3, lambda: cluster.pause("tagger-2")), (11, lambda: cluster.resume("tagger-2"))]
        start = web.traffic(200, 16, lambda at, n: ("drop", "tagger>fw") if 1 < at < 13 and n % 20 == 0 else (), steps)
        assert all(packet["path"][0] == ("tagger", 1) for packet in web.harmed())
        return untold(web, cluster.verdicts(web), start)


main(job)
