#!/usr/bin/env python3
"""A link with an honest habit treats one packet in 3,000 oddly. Its block may be neither clean nor intact.

Control: the link has no habit, and makes the same odd change.
"""
# Fixed: N576
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap

ROUTED = bytes.fromhex("00005e005311 00005e005312")
ELSEWHERE = bytes.fromhex("00005e0053ee 00005e005312")


def mpls(frame, label):
    return frame[:12] + b"\x88\x47" + (label << 12 | 0x140).to_bytes(4, "big") + frame[14:]


def swapped(frame, label):
    return mpls(frame[:14] + frame[18:], label)


def vlan(frame, tci):
    return frame[:12] + b"\x81\0" + tci.to_bytes(2, "big") + frame[12:]


CASES = {  # As sent; the habit; the odd one.
    "another receiver": (lambda f: f, lambda f: ROUTED + f[12:], lambda f: ELSEWHERE + f[12:]),
    "another MPLS label": (lambda f: mpls(f, 100), lambda f: swapped(f, 200), lambda f: swapped(f, 666)),
    "another VLAN priority": (lambda f: f, lambda f: vlan(f, 7), lambda f: vlan(f, 0xF007)),
    "60 bytes of trailer": (lambda f: f, lambda f: f + b"\1\2\3\4", lambda f: f + b"secret" * 10),
}


def check():
    seen = {}
    for name, (sent, habit, odd) in CASES.items():
        tag(paced((sent(udp(n, text(n))) for n in range(3000)), 2 * MS))
        usual = (lambda f: f) if CONTROL else habit
        write_pcap("exit", [(t, (odd if n == 1500 else usual)(f)) for n, (t, f) in enumerate(read_pcap("tagged"))])
        done = verify()
        assert done.code != 2, done.err
        seen[name] = done.of_packet(1500), done.code
    return any(word in ("clean", "intact") for word, _ in seen.values()), seen


main(check)
