#!/usr/bin/env python3
"""A NAT with only `nat` rewrites the address inside two SIP messages of 300 bytes, which makes each a byte shorter.

The capture before it has checksums left to an offload, as on any veth. No datagram is merged or cut. `verify` must
report the tampering, and not refuse the captures as "merged UDP".
--honest: nobody tampers. A `nat,normalize` firewall joins one fragmented INVITE, and blocks two short ones.
Control: the checksums are finished; with --honest, the firewall blocks nothing.
"""
# Fixed: N950
# Fixed: N950 --honest
import struct
import sys
from files import CLIENT, CONTROL, MACS, MS, SERVER, US, checksum, ip, main, paced, read_pcap, tag, text, verify
from files import write_pcap

PUBLIC = bytes([203, 0, 113, 1])
HONEST = "--honest" in sys.argv


def sip(n, host=b"192.168.1.10", codecs=8):
    return (b"INVITE sip:bob@example.com SIP/2.0\r\nCall-ID: %07d\r\n\r\nc=IN IP4 %s\r\n" % (n, host)
            + b"a=rtpmap:8 PCMA/8000/1\r\n" * codecs + b"a=ptime:20\r\na=sendrecv\r\n")


def datagram(n, data, src=CLIENT, port=5060, offloaded=False):
    head = struct.pack(">3H", port, 5060, 8 + len(data))
    pseudo = src + SERVER + struct.pack(">HH", 17, 8 + len(data))
    summed = bytes(b ^ 255 for b in checksum(pseudo)) if offloaded else checksum(pseudo + head + data)
    return ip(17, head + summed + data, n, src=src)


def fragment(frame, first, last, more):
    body = frame[34:][first:last]
    head = frame[14:16] + struct.pack(">H2sH", 20 + len(body), frame[18:20], first // 8 | more << 13) + frame[22:24]
    return MACS + b"\x08\0" + head + checksum(head + frame[26:34]) + frame[26:34] + body


def may_fragment(frame):
    return fragment(frame, 0, None, False)


def check():
    sent, left = [], []
    for n in range(1500):
        data = sip(n, codecs=80 if HONEST and n == 500 else 8) if n % 50 == 0 else text(n)
        frame = may_fragment(datagram(n, data, offloaded=not HONEST and not CONTROL))
        if len(frame) > 1514:
            sent.append(fragment(frame, 0, 1480, True))
            left.append(None)
            frame = fragment(frame, 1480, None, False)
        sent.append(frame)
        if n in (700, 900):
            data = sip(n, b"203.0.113.1") if not HONEST else data if CONTROL else None
        left.append(data and may_fragment(datagram(n, data, PUBLIC, 25060)))
    tag(paced(sent, 5 * MS))
    tagged = list(read_pcap("tagged"))
    write_pcap("inside", [(t + 50 * US, frame) for t, frame in tagged])
    write_pcap("exit", [(t + 100 * US, frame) for (t, _), frame in zip(tagged, left) if frame])
    rights = ["--allow=nat=nat,normalize", "--may-drop=nat"] if HONEST else ["--allow=nat=nat"]
    done = verify("--function=nat=inside,exit", *rights)
    assert done.code != 2 or "merged UDP" in done.err, done.err
    return done.code == 2 or bool(done.findings) == HONEST, f"{done} {done.err}"


main(check)
