"""H306. verdicts.md, Findings: "A finding names its connection as the tagger saw it, and an injected packet as it
appeared."

A link injects packets before the exit, each on a connection of its own, and another link drops a few. The operator
rotates the chain's key. The findings on the injections just before it name no connection. `--control` keeps the
key. """

# Open: H306
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show, told


def job():
    web = Chain(stages={"tagger": [1], "fw": [1, 3], "ids": [2], "exit": [1]})
    with Cluster(web) as cluster:
        steps = [] if CONTROL else [(7, lambda: cluster.run("chain", "rotate-key", "web"))]
        deeds = {0: ("inject", "ids>exit"), 10: ("drop", "tagger>fw")}
        start = web.traffic(200, 14, lambda at, n: deeds.get(n % 20) if 1 < at < 10 else (), steps)
        verdicts = cluster.verdicts(web)
        show(verdicts, start)
        ports, kinds = told(verdicts)
        named = sum(packet["port"] in ports for packet in web.harmed())
        return (
            named < len(web.harmed()),
            (
                f"expected findings that name the connections of all {len(web.harmed())} harmed packets; got"
                f" {dict(kinds)}, of which {named} name theirs"
            ),
        )


main(job)
