"""N2608. The manual gives `tagger_restarted` for a tagger that has restarted, and counts a flow's blocks from 0.

A new tagger is listed before the old one. No node restarts. `--control` lists it last.
"""

# Open: N2608
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.traffic(40, 8, steps=[(3, lambda: cluster.apply(web, tagger=[1, 2] if CONTROL else [2, 1]))])
        show(verdicts := cluster.verdicts(web), start)
        records = [(v["flow"], v["block"], v.get("where")) for v in verdicts if v.get("reason") == "tagger_restarted"]
        return records, f"expected no record of a tagger's restart; got {records}"


main(job)
