"""V101: while a chain is only counted, what an honest network does is told as tampering.

Four times a second, with no flag, a router on a `routed` link makes an ICMP error. With `--multicast`, a switch floods
a sender's multicast to every stage. The manual calls these `unchecked_change` and `misaddressed`. Nobody tampers.
The verifier is paused for 3 s and is short of memory, so it counts the chain. The control has the same packets and
pause, and the default memory.
"""

import sys

from harness import beside_a_count, main, raised, router_makes_icmp, routers, switch_floods_multicast, told


def job():
    act = switch_floods_multicast if "--multicast" in sys.argv else router_makes_icmp
    n, rows, incidents = beside_a_count(*routers(routed=act is router_makes_icmp), act)
    return bool(told(rows)), f"{n} honest events gave {told(rows)}; incidents: {raised(incidents)}"


main(job)
