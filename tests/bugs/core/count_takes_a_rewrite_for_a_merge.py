"""N8075: while a chain is counted, a link that sets TCP's idle urgent pointer may rewrite any payload untold.

Four times a second the last link replaces a TCP packet's payload, and sets its urgent pointer with URG clear. Each must
be told. The verifier is short of memory and paused for 6 s, so it counts. The control has the default memory.
"""

import os
import struct
import time

from harness import Cluster, chain, count, main, outcomes, told
from testbed.frames import pseudo, tcp
from testbed.script import CONTROL, paced
from testbed.traffic import checksum


def rewrite(cluster, n):
    frame, other = (tcp(20000 + n, n, 1, os.urandom(40), ident=n) for _ in range(2))
    head, rest = other[34:50], struct.pack("!H", 1) + other[54:]
    other = other[:50] + checksum(pseudo(6, len(other) - 34) + head + rest) + rest
    cluster.play(("0 1 2 3 4", frame), ("5", other))


def job():
    with Cluster(chain("a", ["", ""]), memory_mib=None if CONTROL else 8) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 40000 600 0")
        time.sleep(5)
        cluster.pause("verifier-1")
        for n in paced(4, 10):
            if n == 24:
                cluster.resume("verifier-1")
            rewrite(cluster, n)
        time.sleep(7)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        assert bool(cluster.counts()) != CONTROL, f"the chain was counted {cluster.counts()} times"
        found = count(rows)
        return found < 40, f"40 rewrites gave {told(rows)}; {outcomes(rows)}"


main(job)
