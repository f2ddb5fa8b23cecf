"""V102: while a chain is only counted, what a switch does in its own job loses its `switched` label.

With no flag, a security group on a `switched` link refuses four one-packet connections a second. With `--migration`,
the switch delivers four packets a second to both instances of the exit, as OVN does while a guest migrates. The manual
gives both `"switched": true` and only a minor incident. The verifier is paused for 3 s and is short of memory, so it
counts the chain. The control has the same packets and pause, and the default memory.
"""

import os
import sys

from harness import beside_a_count, chain, main, raised, told, two_exits, udp

MIGRATION = "--migration" in sys.argv


def job():
    settings, nodes = two_exits() if MIGRATION else (chain("a", ["switched = true", ""]), "")

    def act(cluster, n):
        cluster.play(("0 1 2 3 4 5 6" if MIGRATION else "0", udp(20000 + n, os.urandom(20), ident=n)))

    n, rows, incidents = beside_a_count(settings, "a1 a2 a3 a4 a5", act, nodes=nodes)
    # A few at the seams of a count are N8600.
    bare = sum(sum(counts) for key, counts in told(rows).items() if "(switched)" not in key)
    return bare > 3, f"{n} acts gave these [packets, sequels]: {told(rows)}; incidents: {raised(incidents)}"


main(job)
