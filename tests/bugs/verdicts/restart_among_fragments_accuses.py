"""A function with `normalize` takes 0.5 s and changes nothing. It passes fragmented datagrams of random bytes. Its
witness is killed and restarted. Nobody tampered, so there must be no finding. With --control it is not restarted.
"""
# Fixed: N404

import os

from rig import CONTROL, Chain, Rig, findings, ip, main, need, outcomes, udp

RATE, END, DELAY = 50, 14, 0.5


def job():
    chain = Chain("web", ['allow = ["normalize"]'])
    with Rig(chain) as rig:
        chain.at["f1"] = lambda frame, out: out(frame, DELAY)
        for n in range(RATE * END):
            body = udp(5000, os.urandom(2000))[34:]
            rig.later(n / RATE, rig.send, chain, ip(17, body[:1480], ident=n + 1, fragment=0x2000))
            rig.later(n / RATE, rig.send, chain, ip(17, body[1480:], ident=n + 1, fragment=185))
        rig.background(chain, 100, END)
        if not CONTROL:
            rig.later(3, rig.kill, "witness-1")
            rig.later(3.01, rig.start, "witness-1")
        rig.run(END + 5)
        rows = rig.verdicts(chain)
        need(rows, "no verdicts")
        last = max((row["last"] for row in rows if row["findings"]), default=0)
        print(f"verdicts {outcomes(rows)}, findings {findings(rows)}, the last at {last:.1f} s of {END}")
        return bool(findings(rows))


main(job)
