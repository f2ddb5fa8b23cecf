"""40 new connections send one keepalive each. An honest NAT forwards all in order, and blocks nothing. It keeps other
traffic's ports, but adds 30 to these. The next link drops the first one.
That must be told, and its block not vouched for.

With --control the NAT adds 500, so that no outer port is another's inner one.
"""

# Fixed: N1060

import os

from rig import CONTROL, Chain, Rig, main, need, outcomes, port_of, udp

PUBLIC, HARMED, SHIFT = bytes([203, 0, 113, 9]), (1100, 2100, 3100), 500 if CONTROL else 30


def nat(frame, out):
    port = port_of(frame)
    out(udp(port if port == 5000 else port + SHIFT, frame[42:], src=PUBLIC), 0.02)


def job():
    chain = Chain("web", ['allow = ["nat"]'], 'flows = "connection"')
    chain.at["f1"] = nat
    chain.at["link 1"] = lambda frame, out: port_of(frame) - SHIFT in HARMED or out(frame)
    with Rig(chain) as rig:
        rig.stream(chain, 200, 0, 7, lambda n: udp(5000, os.urandom(24)))
        for when, first in enumerate(HARMED, 2):
            for port in range(first, first + 40):
                rig.later(when, rig.send, chain, udp(port, bytes([when]) * 4))
        rig.run(11)
        rows = rig.verdicts(chain)
    harmed = [row for row in rows if row.get("src_port") in HARMED]
    need(len(harmed) == len(HARMED), "a harmed connection has no verdict")
    named = sorted(each.get("src_port", 0) for row in rows for each in row["findings"])
    print(f"the blocks of ports {HARMED} are {outcomes(harmed)}; findings name ports {named}")
    vouched = any(row["verdict"] == "clean" or row.get("contents") == "intact" for row in harmed)
    return vouched or len(named) != len(HARMED) or not set(named) <= {0, *HARMED}


main(job)
