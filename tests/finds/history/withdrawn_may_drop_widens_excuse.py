"""N3100. verdicts.md: taps that were down excuse extra packets for 3 s more, unless their function has `may_drop`.

A function loses `may_drop`, and 7 s later its witness and the tagger restart. From 8 s after that it forges 20
packets. With `--control` it never had the permission.
"""

# Open: N3100
# Shows: by timing
from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played


def job():
    web = Played(lambda web, frame: web.take(frame, FW_IN, FW_OUT, EXIT))
    with Cluster(web, ledgers=1, replicas=1) as cluster:

        def allow(text):
            web.keys["fw"] = "" if CONTROL else text
            cluster.apply(web)

        steps = [(1, lambda: allow("may_drop = true")), (3, lambda: allow(""))]
        steps += [(10, lambda: cluster.kill("tagger-1", "witness-1"))]
        steps += [(11, lambda: cluster.start("tagger-1", "witness-1"))]
        steps += [(19 + n / 2, lambda n=n: web.take(udp(5000 + n, b"forged"), FW_OUT, EXIT)) for n in range(20)]
        start = web.run(33, steps)
        show(verdicts := cluster.verdicts(web), start)
    found = len(told(verdicts)[0] & set(range(5000, 5020)))
    return found < 20, f"expected 20 injections; got {found}"


main(job)
