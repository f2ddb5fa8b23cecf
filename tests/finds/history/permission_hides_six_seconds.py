"""H308. operations.md, What a change costs: "what came before the change is judged first", at a cost of "up to 3 s
of unknown contents".

All nodes are healthy. At 7 s the operator gives `fw` a permission. A link drops every packet from 3 s until then,
and afterwards injects packets. The deeds of 3 s before the change AND of 3 s after it get no finding. `--control`
changes nothing. """

# Open: H308
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show, told

RATE = 20


def job():
    web = Chain()
    with Cluster(web) as cluster:
        web.keys["fw"] = "" if CONTROL else 'allow = ["trailer"]'
        start = web.traffic(
            RATE,
            15,
            lambda at, n: ("drop", "fw>ids") if 3 < at < 7 else ("inject", "ids>exit") if 7 <= at < 12 else (),
            [(7, lambda: cluster.apply(web))],
        )
        verdicts = cluster.verdicts(web)
        show(verdicts, start)
        ports, kinds = told(verdicts)
        missed = len(web.harmed()) - sum(kinds.values())
        before = sum(packet["deed"] == "drop" and packet["port"] not in ports for packet in web.harmed())
        return (
            missed > 3.5 * RATE,
            (
                f"expected findings on all but at most 3 s of {len(web.harmed())} deeds; {missed} are untold, which is"
                f" {missed / RATE:.1f} s, and {before} of them came before the change"
            ),
        )


main(job)
