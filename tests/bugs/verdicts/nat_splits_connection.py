"""A function with only `nat` changes a live UDP connection's translation in three ways. None may pass unnoticed,
and the first must be a finding.

    leak:        it stops translating halfway.
    fragment:    it sends a datagram's later fragment to a stranger, and then the first one as it came.
    by-datagram: it gives a stranger's datagram the victim's ends, reversed, and sends the victim's rest to him.

With --control it translates in one way throughout.
"""
# Fixed: N395

import os

from rig import A, B, CONTROL, Chain, Rig, findings, ip, main, need, outcomes, port_of, udp

NAT, THIEF = bytes([203, 0, 113, 1]), bytes([203, 0, 113, 66])


def id_of(frame):
    return int.from_bytes(frame[18:20], "big")


def leak(frame, out):
    translates = port_of(frame) == 5000 and (CONTROL or id_of(frame) < 20)
    out(udp(5000, frame[42:], src=NAT, ident=id_of(frame)) if translates else frame)


def fragment(frame, out):
    if frame[21] == 1 and not CONTROL:
        return out(ip(17, frame[34:], dst=THIEF, ident=id_of(frame), fragment=1))
    out(frame, 0.01 if frame[20] == 0x20 else 0)


def by_datagram(frame, out):
    if port_of(frame) == 6000 and not CONTROL:
        frame = udp(53, frame[42:], to=5000, src=B, dst=A)
    elif port_of(frame) == 5000 and id_of(frame) >= 20 and not CONTROL:
        frame = udp(53, frame[42:], to=6000, src=B, dst=THIEF, ident=id_of(frame))
    out(frame)


def job():
    hooks = {"leak": leak, "fragment": fragment, "by-datagram": by_datagram}
    chains = [Chain(name, ['allow = ["nat"]']) for name in hooks]
    long = udp(5000, os.urandom(1200))[34:]
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f1"] = hooks[chain.name]
            rig.background(chain, 200, 7)
            rig.stream(chain, 10, 1, 5, lambda n: udp(5000, os.urandom(30), ident=n))
        rig.later(3, rig.send, chains[1], ip(17, long[:8], ident=9999, fragment=0x2000))
        rig.later(3, rig.send, chains[1], ip(17, long[8:], ident=9999, fragment=1))
        rig.later(2.95, rig.send, chains[2], udp(6000, b"other", src=THIEF))
        rig.run(11)
        stands = False
        for chain in chains:
            rows = rig.verdicts(chain)
            need(rows, "no verdicts")
            print(f"{chain.name}: blocks {outcomes(rows)}; findings {findings(rows)}")
            doubted = any(row["packets"] and row.get("contents") == "unknown" for row in rows)
            untold = not findings(rows) and (not doubted or chain.name == "leak")
            stolen = any(each[30:34] == THIEF for each in chain.delivered)
            sources = {each[26:30] for each in chain.delivered if port_of(each) == 5000}
            stands |= untold and (stolen or len(sources) > 1)
    return stands


main(job)
