"""N3104. chains.md: a packet "that entered under `may_drop` may still be held for 30 s".

A firewall holds ten UDP packets for 12 s. Meanwhile its `may_drop` is narrowed to `drop tcp`. With `--apart` it is
withdrawn, and the function gets a `select` 2 s later. With `--control` it is only withdrawn.
"""

# Open: N3104
# Shows: by timing
import sys

from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def play(web, frame):
    web.take(frame, FW_IN)
    web.take(frame, FW_OUT, EXIT, after=12 * (port_of(frame) < 1000))


def job():
    web, apart = Played(play, fw="may_drop = true"), "--apart" in sys.argv
    with Cluster(web, ledgers=1, replicas=1) as cluster:

        def change(text):
            web.keys["fw"] = text
            cluster.apply(web)

        steps = [(1 + n / 10, udp(900 + n, b"held")) for n in range(10)]
        steps += [(5, lambda: change("" if CONTROL or apart else 'allow = ["drop tcp"]'))]
        start = web.run(18, steps + [(7, lambda: change('select = ["udp"]'))] * apart)
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return bool(kinds), f"expected no finding; got {dict(kinds)}"


main(job)
