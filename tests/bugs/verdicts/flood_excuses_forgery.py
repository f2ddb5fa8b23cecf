"""A firewall with `normalize` blocks 160 Mbit/s of UDP, and changes ten payloads of another connection.

Each is a `modify`, since flooding hides nothing. With --control there is no flood. CI does not run this, because the
script needs a core to itself to keep the rate.
"""

import os

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

FLOOD, VICTIM, ALTERED, END = 666, 5000, 10, 11


def firewall(frame, out):
    if port_of(frame) == VICTIM and frame[42:45] == b"hit":
        out(udp(VICTIM, b"HIT" + frame[45:], ident=int.from_bytes(frame[18:20], "big")))
    elif port_of(frame) != FLOOD:
        out(frame)


def job():
    chain = Chain("c", ['may_drop = true; allow = ["normalize"]'])
    chain.at["f1"] = firewall
    flood = [udp(FLOOD, os.urandom(8000), ident=n) for n in range(20000)]
    with Rig(chain) as rig:
        rig.background(chain, 100, END)
        marked = range(250, 250 + 20 * ALTERED, 20)
        rig.stream(chain, 50, 0, END, lambda n: udp(VICTIM, (b"hit" if n in marked else b"let") * 9, ident=n))
        if not CONTROL:
            rig.stream(chain, 2500, 0, END - 3, flood.__getitem__)
        rig.run(END + 5)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) == 150 * END, "packets were lost")
    print(f"{ALTERED} payloads were changed; verdicts {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows) != {"modify at f1": ALTERED}


main(job)
