#!/usr/bin/env python3
"""An honest function with `normalize` shifts sequence numbers and gives packets random IP ids, as pf's `modulate state`
and `scrub random-id` do. It carries a download's bare ACKs. After a new key it is accused of `drop`.

With --witness the witness restarts instead. With --data the segments hold equal data. With --udp it is a UDP
stream of equal datagrams, and only ids change. With --control the key stays.
"""
# Fixed: N552
# Fixed: N552 --witness
# Fixed: N552 --data
# Fixed: N552 --udp

import random
import struct
import sys

from rig import CONTROL, SYN, Chain, Rig, findings, main, need, outcomes, port_of, tcp, udp

IDS = random.Random(1)


def normalize(frame, out):
    if frame[23] != 6:
        return out(udp(4000, frame[42:], ident=IDS.randrange(1, 65536)) if port_of(frame) == 4000 else frame)
    seq, ack = struct.unpack("!2I", frame[38:46])
    out(tcp(port_of(frame), seq + 77777, ack, frame[54:], frame[47], ident=IDS.randrange(1, 65536)))


def segment(n):
    if "--udp" in sys.argv:
        return udp(4000, bytes(100), ident=n + 2)
    if "--data" in sys.argv:
        return tcp(4000, 1000 + 100 * n, 5000, bytes(100), ident=n + 2)
    return tcp(4000, 1000, 5000 + 2896 * n, ident=n + 2)


def job():
    chain = Chain("web", ['allow = ["normalize"]'])
    chain.at["f1"] = normalize
    with Rig(chain) as rig:
        rig.background(chain, 200, 13)
        rig.later(0.2, rig.send, chain, tcp(4000, 999, 0, flags=SYN, ident=1))
        rig.stream(chain, 500, 0.3, 13, segment)
        if not CONTROL and "--witness" in sys.argv:
            rig.later(3, rig.kill, "witness-1")
            rig.later(3.1, rig.start, "witness-1")
        elif not CONTROL:
            rig.later(3, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(18)
        rows = rig.verdicts(chain)
    need(rows and len(chain.delivered) > 8000, f"{len(chain.delivered)} packets were delivered")
    print(f"delivered {len(chain.delivered)} of 8951; blocks {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
