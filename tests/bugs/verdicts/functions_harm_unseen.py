"""Functions harm one segment on each chain, in ways that change no byte which entered. Each must get a finding.

With --control the functions only cut the segment, or lower its TTL by one.
"""
# Fixed: N158

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, tcp, with_header

PORT, DATA = 5000, os.urandom(100)
SEGMENT = tcp(PORT, 1, 1, DATA)


def piece(start, end, **header):
    return tcp(PORT, 1 + start, 1, DATA[start:end], **header)


def makes(*frames):
    def function(frame, out):
        for each in (frame,) if frame[23] != 6 else (piece(0, 50), piece(50, 100)) if CONTROL else frames:
            out(each)

    return function


def lowers_to(ttl):
    return lambda frame, out: out(with_header(frame, ttl if frame[23] == 6 and not CONTROL else frame[22] - 1))


def job():
    normalizer = ['allow = ["normalize"]']
    spoilt = piece(0, 50)[:50] + bytes([piece(0, 50)[50] ^ 0x55]) + piece(0, 50)[51:]
    cases = {
        Chain("pieces-then-whole", normalizer): {"f1": makes(*(piece(n, n + 1) for n in range(99)), SEGMENT)},
        Chain("first-piece-spoilt", normalizer): {"f1": makes(spoilt, piece(50, 100))},
        Chain("first-piece-dead", normalizer): {"f1": makes(piece(0, 50, ttl=0), piece(50, 100))},
        Chain("ttl-in-two-steps", ["", ""]): {"f1": lowers_to(8), "f2": lowers_to(0)},
    }
    with Rig(*cases) as rig:
        for chain, hooks in cases.items():
            chain.at.update(hooks)
            rig.background(chain, 100, 4)
            rig.later(1, rig.send, chain, SEGMENT)
        rig.run(9)
        told = []
        for chain in cases:
            rows = rig.verdicts(chain)
            need(rows, "no verdicts")
            print(f"{chain.name}: verdicts {outcomes(rows)}; findings {findings(rows)}")
            told.append(any(row["findings"] and not row["flow"].endswith("-1") for row in rows))
    return any(told) if CONTROL else not all(told)


main(job)
