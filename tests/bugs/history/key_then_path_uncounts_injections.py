"""N3461. verdicts.md: an extra packet is an `inject`, and a sequel only if it may be part of a deed that was counted.

A link drops one packet. The chain gets a new key, and 2.5 s later a `select`. From 13 s after that, another link
forges 20 packets in other connections. With `--control` there is no new key.
"""

# Open: N3461
# Shows: by timing
# Needs: own cores
from harness import CONTROL, Chain, Cluster, main, show


def deed(_, n):
    return ("drop", "fw>ids") if n == 10 else ("inject", "ids>exit") if n in range(220, 320, 5) else ()


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        web.keys["fw"] = 'select = ["udp"]'
        steps = [] if CONTROL else [(6, lambda: cluster.run("chain", "rotate-key", "web"))]
        start = web.traffic(10, 34, deed, steps + [(8.5, lambda: cluster.apply(web))])
        show(verdicts := cluster.verdicts(web), start)
    counted = sum(f["packets"] for verdict in verdicts for f in verdict["findings"] if f["kind"] == "inject")
    return counted < 20, f"expected 20 injections to be counted; got {counted}"


main(job)
