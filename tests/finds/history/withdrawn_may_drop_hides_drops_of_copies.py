"""N3101. chains.md: withdrawing `may_drop` leaves "No gap". verdicts.md: identical packets that lose one get a finding.

A probe is sent five times a second, always the same. A function blocks one while it may, and then loses `may_drop`.
From 5 s after that it drops 20 more. With `--control` it never had the permission, and drops only those 20.
"""

# Open: N3101
# Shows: by timing
import itertools

from harness import CONTROL, Cluster, main, show, told, udp
from played import EXIT, FW_IN, FW_OUT, Played

PROBE = udp(900, b"probe")


def job():
    numbers, dropped = itertools.count(), {*range(50, 150, 5), *([] if CONTROL else [15])}

    def play(web, frame):
        web.take(frame, FW_IN)
        if frame != PROBE or next(numbers) not in dropped:
            web.take(frame, FW_OUT, EXIT)

    web = Played(play)
    with Cluster(web, ledgers=1, replicas=1) as cluster:

        def allow(text):
            web.keys["fw"] = "" if CONTROL else text
            cluster.apply(web)

        steps = [(1, lambda: allow("may_drop = true")), (5, lambda: allow(""))]
        start = web.run(45, steps + [(n / 5, PROBE) for n in range(210)])
        show(verdicts := cluster.verdicts(web), start)
    kinds = told(verdicts)[1]
    return kinds["drop"] < 20, f"expected 20 drops; got {dict(kinds)}"


main(job)
