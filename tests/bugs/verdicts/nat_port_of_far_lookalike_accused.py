"""40 new connections send one keepalive each, alike but for their ports, and a second later a datagram of their own.
An honest NAT forwards all in order. It keeps ports, but gives the first the port that the last has inside, and so the
last another. There may be no finding.

With --control the first gets a port that nobody has inside. With --few there are two connections.
"""

# Fixed: N1061
# Fixed: N1063 --few

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

PUBLIC, FIRSTS = bytes([203, 0, 113, 9]), (1100, 2100, 3100)
LAST = 1 if "--few" in sys.argv else 39
PORTS = {first: first + (400 if CONTROL else LAST) for first in FIRSTS}
PORTS |= {first + LAST: first + 500 for first in FIRSTS}


def nat(frame, out):
    out(udp(PORTS.get(port_of(frame), port_of(frame)), frame[42:], src=PUBLIC), 0.02)


def job():
    chain = Chain("web", ['allow = ["nat"]'])
    chain.at["f1"] = nat
    with Rig(chain) as rig:
        rig.stream(chain, 200, 0, 7, lambda n: udp(5000, os.urandom(24)))
        for when, first in enumerate(FIRSTS, 1):
            for port in range(first, first + LAST + 1):
                rig.later(when, rig.send, chain, udp(port, bytes([when]) * 4))
                rig.later(when + 0.9, rig.send, chain, udp(port, os.urandom(12)))
        rig.run(11)
        rows = rig.verdicts(chain)
    need(rows and len(chain.delivered) == 1400 + 6 * (LAST + 1), "a packet was lost")
    print(f"all {len(chain.delivered)} packets arrived; verdicts {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
