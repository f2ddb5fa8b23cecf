"""N2603. The manual: "Each log is judged by the settings of its time, whichever verifier has the chain and however
far behind it is".

A link alters packets from 3 to 7 s, while the edge server is cut off, with its tagger, exit and verifier. At 12 s
another function is taken out of the chain. `--control` leaves that change out.
"""

# Open: N2603
# Shows: by timing
from harness import CONTROL, Chain, Cluster, background, main, untold

EDGE = ["tagger-1", "exit-1", "verifier-1"]


def job():
    web = Chain(stages={"tagger": [1], "fw": [1], "ids": [2], "dpi": [3], "exit": [1]})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        change = [
            (12, lambda: background(cluster.attempt, "chain", "remove-function", "web", "fw")),
            (15, lambda: setattr(web, "use", {stage: nodes for stage, nodes in web.use.items() if stage != "fw"})),
        ]
        steps = [(2, lambda: [*map(cluster.cut, EDGE)]), *change * (not CONTROL)]
        steps.append((19, lambda: [*map(cluster.mend, EDGE)]))
        start = web.traffic(40, 23, lambda at, n: ("modify", "ids>dpi") if 3 <= at < 7 and n % 4 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
