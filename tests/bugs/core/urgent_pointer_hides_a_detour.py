"""N8070: a link that sets TCP's idle urgent pointer may lead any packet round every function, with no finding.

The first link takes 20 SYNs from the tagger straight to the exit, so that no function sees them, and sets their urgent
pointer to 1 with URG clear, which receivers ignore. Each must be told. With `--spoil` they pass the functions, and the
last link sets the pointer and leaves the checksum wrong, which kills them. The control leaves the pointer alone.
"""

import struct
import sys
import time

from harness import Cluster, chain, count, main, outcomes, raised, told
from testbed.frames import SYN, pseudo, tcp
from testbed.script import CONTROL, paced
from testbed.traffic import checksum


def with_pointer(frame):
    head, rest = frame[34:50], struct.pack("!H", 1) + frame[54:]
    return frame[:50] + checksum(pseudo(6, len(frame) - 34) + head + rest) + rest


def job():
    with Cluster(chain("a", ["may_drop = true", ""])) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 500 50 0")
        time.sleep(6)
        for n in paced(5, 4):
            frame = tcp(20000 + n, n, 0, flags=SYN, to=22, ident=n)
            out = frame if CONTROL else with_pointer(frame)
            if "--spoil" in sys.argv:
                cluster.play(("0 1 2 3 4", frame), ("5", out[:50] + bytes([out[50] ^ 0x55]) + out[51:]))
            else:
                cluster.play(("0", frame), ("5", out))
        time.sleep(9)
        cluster.end_traffic()
        rows = cluster.verdicts("a")
        seen = f"{told(rows)}; {outcomes(rows)}; incidents: {raised(cluster.incidents())}"
        return count(rows) < 20, f"{count(rows)} of 20 deeds were told {seen}"


main(job)
