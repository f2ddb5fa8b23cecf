"""N3105. chains.md: a new key leaves "No gap". verdicts.md: only two blind taps excuse a firewall's extra packets.

The tagger is paused for 11 s as the chain gets a new key. From 27 s after it has resumed, a function that may drop
forges 20 packets. With `--control` there is no new key.
"""

# Open: N3105
# Shows: by timing
from harness import CONTROL, Cluster, background, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played


def job():
    web = Played(lambda web, frame: web.take(frame, FW_IN, FW_OUT, EXIT), fw="may_drop = true")
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [] if CONTROL else [(2, lambda: background(cluster.attempt, "chain", "rotate-key", "web"))]
        steps += [(1, lambda: cluster.pause("tagger-1")), (12, lambda: cluster.resume("tagger-1"))]
        steps += [(39.5 + n / 8, lambda n=n: web.take(udp(5000 + n, b"forged"), FW_OUT, EXIT)) for n in range(20)]
        start = web.run(47, steps)
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds["inject"] < 20, f"expected 20 injections; got {dict(kinds)}"


main(job)
