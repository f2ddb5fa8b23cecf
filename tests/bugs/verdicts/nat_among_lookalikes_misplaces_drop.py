"""Bursts of new connections send one keepalive each, alike but for their ports. A NAT that keeps ports blocks all but
each burst's last, and the next link drops that. Its block must be neither clean nor intact,
and each drop must be told, under no other connection's name.

With --control each keepalive has a payload of its own.
"""

# Fixed: N972

import os

from rig import CONTROL, Chain, Rig, main, need, outcomes, port_of, udp

PUBLIC, SIZE, BURST = bytes([203, 0, 113, 9]), 4, 40
HARMED = (1100, 1200, 1300)


def nat(frame, out):
    if len(frame) != 42 + SIZE or port_of(frame) in HARMED:
        out(udp(port_of(frame), frame[42:], src=PUBLIC))


def job():
    chain = Chain("web", ['allow = ["nat"]; may_drop = true'], 'flows = "connection"')
    chain.at["f1"] = nat
    chain.at["link 1"] = lambda frame, out: len(frame) == 42 + SIZE or out(frame)
    with Rig(chain) as rig:
        rig.stream(chain, 200, 0, 7, lambda n: udp(5000, os.urandom(24)))
        for when, last in enumerate(HARMED, 2):
            for port in range(last - BURST, last + 1):
                rig.later(when, rig.send, chain, udp(port, os.urandom(SIZE) if CONTROL else bytes([when]) * SIZE))
        rig.run(11)
        rows = rig.verdicts(chain)
    harmed = [row for row in rows if row.get("src_port") in HARMED]
    need(len(harmed) == len(HARMED), "a harmed connection has no verdict")
    named = sorted(each.get("src_port", 0) for row in rows for each in row["findings"])
    print(f"the blocks of ports {HARMED} are {outcomes(harmed)}; findings name ports {named}")
    vouched = any(row["verdict"] == "clean" or row.get("contents") == "intact" for row in harmed)
    return vouched or len(named) != len(HARMED) or not set(named) <= {0, *HARMED}


main(job)
