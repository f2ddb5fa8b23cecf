"""A function with `normalize` takes 0.5 s and changes nothing. Its witness is killed and restarted. No two packets are
identical, but their payloads repeat. Nobody tampered, so there must be no finding.

With --control the witness is not restarted. With --distinct the payloads do not repeat, and the segments pass.
With --segments or --fragments only that chain is judged.
"""
# Fixed: N405 --segments
# Fixed: N405 --fragments

import os
import sys

from rig import CONTROL, Chain, Rig, findings, ip, main, need, outcomes, tcp, udp

RATE, END, DELAY, DISTINCT = 50, 8, 0.5, "--distinct" in sys.argv
RECORDS = [os.urandom(200) for _ in range(RATE * END if DISTINCT else 7)]


def segment(n):
    return [tcp(5000, 1 + 200 * n, 1, RECORDS[n % len(RECORDS)], ident=n + 1)]


def fragments(n):
    body = udp(5000, os.urandom(2000) if DISTINCT else bytes(2000))[34:]
    return [ip(17, body[:1480], ident=n + 1, fragment=0x2000), ip(17, body[1480:], ident=n + 1, fragment=185)]


def job():
    makers = {"segments": segment, "fragments": fragments}
    chains, stands = [Chain(name, ['allow = ["normalize"]']) for name in makers], False
    with Rig(*chains) as rig:
        for chain in chains:
            chain.at["f1"] = lambda frame, out: out(frame, DELAY)
            for n in range(RATE * END):
                for frame in makers[chain.name](n):
                    rig.later(n / RATE, rig.send, chain, frame)
            rig.background(chain, 100, END)
        if not CONTROL:
            rig.later(3, rig.kill, "witness-1")
            rig.later(3.01, rig.start, "witness-1")
        rig.run(END + 6)
        for chain in chains:
            rows = rig.verdicts(chain)
            need(rows, "no verdicts")
            print(f"{chain.name}: verdicts {outcomes(rows)}, findings {findings(rows)}")
            if f"--{chain.name}" in sys.argv or not {"--segments", "--fragments"} & set(sys.argv):
                stands |= bool(findings(rows))
    return stands


main(job)
