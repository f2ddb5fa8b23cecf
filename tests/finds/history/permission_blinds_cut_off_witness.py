"""N2402. The manual: allowing `trailer` costs "No gap".

A witness is cut off for 14 s, and its function is allowed trailers just after the cut. Later in the cut the
function drops packets. `--control` changes `max_delay` instead.
"""

# Open: N2402
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, untold


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys |= {"chain": 'max_delay = "4ms"'} if CONTROL else {"ids": 'allow = ["trailer"]'}
        steps = [
            (2, lambda: cluster.cut("witness-2")),
            (3, lambda: cluster.attempt("chain", "apply", cluster.chain_file(web))),
            (16, lambda: cluster.mend("witness-2")),
        ]
        start = web.traffic(20, 22, lambda at, n: ("drop", "ids") if 8 <= at < 14 and n % 2 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
