"""A slow NAT with `normalize` blocks a flood, cuts some UDP datagrams into fragments and joins others.

They have one length and no checksum. All that is permitted. With --control there is no flood. The script needs a core
to itself to keep the rate.
"""

import os
import struct

from rig import CONTROL, A, B, Chain, Rig, findings, ip, main, need, outcomes, port_of, udp

FLOOD, OUTSIDE, HOLD, EACH, END = 666, bytes([203, 0, 113, 9]), 1.0, 10, 6


def datagram(src, port, data, ident, cut):
    body = struct.pack("!4H", port, 53, 8 + len(data), 0) + data
    if not cut:
        return [ip(17, body, src, B, ident=ident)]
    return [ip(17, part, src, B, ident=ident, fragment=at) for part, at in ((body[:800], 0x2000), (body[800:], 100))]


def job():
    chain, table = Chain("c", ['may_drop = true; allow = ["nat", "normalize"]']), {}
    flood = udp(FLOOD, os.urandom(60000))

    def function(frame, out):
        if port_of(frame) != FLOOD or len(frame) < len(flood):
            for each in table.get(frame, [frame]):
                out(each, delay=HOLD)

    chain.at["f1"] = function
    with Rig(chain) as rig:
        for n in range(2 * EACH):
            data, joins = os.urandom(1200), n % 2 == 1
            enters = datagram(A, 1000 + n, data, n + 1, joins)
            for frame in enters:
                table[frame] = datagram(OUTSIDE, 8000 + n, data, n + 1, not joins) if frame == enters[-1] else []
                rig.later(2 + n / 10, rig.send, chain, frame)
        rig.background(chain, 100, END)
        if not CONTROL:
            rig.stream(chain, 2000, 0, END, lambda n: flood[:50] + struct.pack("!2H", n, 0xFFFF - n) + flood[54:])
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) == 100 * END + 3 * EACH, "packets were lost")
    print(f"nobody tampered; verdicts {outcomes(rows)}; findings {findings(rows)}")
    return bool(findings(rows))


main(job)
