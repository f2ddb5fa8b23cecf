"""H310. operations.md, What a change costs: "what came before the change is judged first", at a cost of "up to 3 s
of unknown contents".

The witness of `ids` is cut off for 13 s, and keeps its log. In the first 6 s a link alters packets before `fw`. At
10 s the operator gives `fw` a permission. None of that earlier tampering ever gets a finding. `--control` has the
same cut and no change. """

# Open: H310
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain()
    with Cluster(web) as cluster:
        web.keys["fw"] = "" if CONTROL else 'allow = ["trailer"]'
        steps = [
            (0.5, lambda: cluster.cut("witness-2")),
            (10, lambda: cluster.attempt("chain", "apply", cluster.chain_file(web))),
            (13.5, lambda: cluster.mend("witness-2")),
        ]
        start = web.traffic(100, 20, lambda at, n: ("modify", "tagger>fw") if 1 < at < 6 and n % 10 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
