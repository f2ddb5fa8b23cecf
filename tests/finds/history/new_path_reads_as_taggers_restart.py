"""N2743. The manual gives `tagger_restarted` for a tagger that has restarted, and counts a flow's blocks from 0.

A second tagger joins, and the first leaves. Then a function is removed. No node restarts. `--control` takes the
second away instead.
"""

# Open: N2743
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show


def job():
    web, stays = Chain(), [1] if CONTROL else [2]
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (1, lambda: cluster.apply(web, tagger=[1, 2])),
            (2, lambda: web.use.update(tagger=stays)),
            (6, lambda: cluster.apply(web, tagger=stays)),
            (11, lambda: cluster.run("chain", "remove-function", "web", "ids")),
        ]
        start = web.traffic(40, 16, steps=steps)
        show(verdicts := cluster.verdicts(web), start)
        records = [(v["flow"], v["block"], v.get("where")) for v in verdicts if v.get("reason") == "tagger_restarted"]
        return records, f"expected no record of a tagger's restart; got {records}"


main(job)
