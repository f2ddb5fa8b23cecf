#!/usr/bin/env python3
"""An honest NAT is given merged UDP, and its far capture holds the datagrams. Its captures keep 256 bytes a frame.

Nothing is lost or changed, so there may be no finding.
--ids: the captures are whole, and the NAT has `normalize` and gives each datagram a random IP id.
--back: the far capture is the merged one.
--slow: the captures are whole, and it lets out the 16 parts of each send at 1 Mbit/s.
--whole-parts: the captures keep 1,514 bytes a frame.
--truncate: the NAT lets out only the first part of each, which must be found.
Control: the captures are whole, the ids are kept, and the parts leave at once.
"""
# Fixed: N1080
# Fixed: N1080 --back
# Fixed: N1080 --whole-parts
# Fixed: N950 --truncate
# Fixed: N1081 --ids
# Fixed: N1082 --slow
import random
import sys
from files import CONTROL, MS, US, main, paced, read_pcap, tag, udp, verify, write_pcapng

PUBLIC = bytes([203, 0, 113, 1])
IDS, BACK = "--ids" in sys.argv, "--back" in sys.argv
SLOW, TRUNCATE = "--slow" in sys.argv, "--truncate" in sys.argv and not CONTROL
PARTS, GAP = (16, 200 * MS) if SLOW else (3, 5 * MS)


def check():
    chance = random.Random(1)
    sends = [[chance.randbytes(1200) for _ in range(PARTS)] for _ in range(600)]
    merged = [(PARTS * n, b"".join(parts)) for n, parts in enumerate(sends)]
    cut = [(PARTS * n + k, part) for n, parts in enumerate(sends) for k, part in enumerate(parts)]
    given, left = (cut, merged) if BACK else (merged, cut[::PARTS] if TRUNCATE else cut)
    tag(paced((udp(ident, data, (40000, 443)) for ident, data in given), GAP))
    tagged = list(read_pcap("tagged"))
    snap = 262144 if CONTROL or IDS or SLOW else 1514 if "--whole-parts" in sys.argv else 256
    write_pcapng("inside", [(t + 20 * US, frame) for t, frame in tagged], snap=snap)
    frames = []
    for ident, data in left:
        time = tagged[ident + PARTS - 1 if BACK else ident // PARTS][0] + 50 * US
        time += ident % PARTS * 10 * MS * (SLOW and not CONTROL)
        ident = chance.getrandbits(16) if IDS and not CONTROL else ident
        frames.append((time, udp(ident, data, (50000, 443), src=PUBLIC)))
    write_pcapng("exit", frames, snap=snap)
    done = verify("--function=nat=inside,exit", "--allow=nat=nat" + ",normalize" * IDS)
    assert done.code in (0, 1, 3), done.err
    return bool(done.findings) != TRUNCATE, f"{done} {done.err}"


main(check)
