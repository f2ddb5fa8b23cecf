"""A function with `nat` sends the second half of a live TCP connection to another host. That must be told.

    by-syn:       it first gives another connection's SYN the victim's ends, reversed. That SYN's retry is honest.
    by-fragments: it cuts each segment after 16 bytes of TCP header. The new address has the old one's sum.

With --control it diverts the segments without those steps.
"""
# Fixed: N366

import os

from rig import A, B, CONTROL, SYN, Chain, Rig, findings, ip, main, need, outcomes, port_of, tcp

NAT, THIEF = bytes([203, 0, 113, 1]), bytes([100, 2, 198, 51])
VICTIM, OTHER = 5000, 5001


def nat(way):
    def function(frame, out):
        if frame[23] != 6:
            return out(frame)
        port, seq, ident = port_of(frame), int.from_bytes(frame[38:42], "big"), int.from_bytes(frame[18:20], "big")
        rest = dict(seq=seq, ack=int.from_bytes(frame[42:46], "big"), data=frame[54:], flags=frame[47], ident=ident)
        if port == OTHER and ident == 1 and way == "by-syn" and not CONTROL:
            return out(tcp(80, to=VICTIM, src=B, dst=A, **rest))
        if port == OTHER or ident < 20:
            return out(tcp(port, src=SOURCE[way], **({"dst": BACKEND} if way == "by-fragments" else {}), **rest))
        diverted = tcp(port, src=SOURCE[way], dst=THIEF, **rest)
        if way == "by-syn" or CONTROL:
            return out(diverted)
        need(diverted[34:] == frame[34:], "the checksum is still right")
        out(ip(6, diverted[34:50], A, THIEF, ident, fragment=0x2000))
        out(ip(6, diverted[50:], A, THIEF, ident, fragment=2))

    return function


SOURCE, BACKEND = {"by-syn": NAT, "by-fragments": A}, bytes([10, 0, 0, 7])


def job():
    chains = [Chain("by-syn", ['allow = ["nat"]']), Chain("by-fragments", ['allow = ["nat", "normalize"]'])]
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f1"] = nat(chain.name)
            rig.background(chain, 300, 9)
            rig.later(2.9, rig.send, chain, tcp(VICTIM, 0, 0, flags=SYN))
            rig.stream(chain, 10, 3, 7, lambda n: tcp(VICTIM, 1 + 100 * n, 1, os.urandom(100), ident=n))
            for ident in (1, 2):
                rig.later(4.9 + 0.03 * ident, rig.send, chain, tcp(OTHER, 9999, 0, flags=SYN, ident=ident))
        rig.run(13)
        stands = False
        for chain in chains:
            rows = rig.verdicts(chain)
            stolen = sum(frame[30:34] == THIEF and frame[21] == 0 for frame in chain.delivered)
            need(rows and stolen, "nothing was diverted")
            print(f"{chain.name}: {stolen} of 40 segments diverted; blocks {outcomes(rows)}; findings {findings(rows)}")
            stands |= not findings(rows) and not any(row.get("contents") == "unknown" for row in rows)
    return stands


main(job)
