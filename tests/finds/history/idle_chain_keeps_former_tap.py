"""N3106. `node remove` should refuse a former tap only while its logs are still to be read.

One of a function's two instances leaves a chain that has no traffic. With `--control` it has traffic.
"""

# Open: N3106
# Shows: by timing
import time

from harness import CONTROL, Chain, Cluster, main


def job():
    web = Chain(stages={"tagger": [1], "fw": [1, 2], "exit": [1]})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        cluster.apply(web, fw=[1])
        web.traffic(20, 30) if CONTROL else time.sleep(30)
        done = cluster.attempt("node", "remove", "witness-2")
    return done.returncode, f"expected exit 0 after 30 s; got {done.returncode} {done.stderr.strip()}"


main(job)
