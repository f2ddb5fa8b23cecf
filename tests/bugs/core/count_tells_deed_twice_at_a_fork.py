"""V103: while a chain with a mirror or a selector is only counted, one deed is counted as two.

With no flag, a link drops four packets a second before a mirror's copy is made. With `--selector`, it leads them round
f1, and they go on past f2, whose `select` leaves them out. The sum of `packets` must not pass the number of deeds.
The verifier is paused for 3 s and is short of memory, so it counts the chain. The control has the same deeds and pause,
and the default memory.
"""

import os
import sys

from harness import beside_a_count, chain, main, told
from testbed.frames import udp

SELECTOR = "--selector" in sys.argv


def job():
    settings = chain("a", ["", 'select = ["udp dst port 7777"]' if SELECTOR else "mirror = true"])

    def act(cluster, n):
        return cluster.play(("0 5" if SELECTOR else "0 1 2", udp(20000 + n, os.urandom(20), ident=n)))

    n, rows, _ = beside_a_count(settings, "a1 a2 a3 a4 a5" if SELECTOR else "a1 a2 a3 a5", act)
    counted = sum(packets for packets, _ in told(rows).values())
    return counted > n, f"{n} deeds were counted as {counted}, in these [packets, sequels]: {told(rows)}"


main(job)
