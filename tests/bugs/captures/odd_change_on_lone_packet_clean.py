#!/usr/bin/env python3
"""A link with an honest habit treats one DNS query in 3,000 oddly, and each query has its own port.
Its block may be neither clean nor intact. Control: all queries share one port."""
# Fixed: N680
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap

ROUTED, ELSEWHERE = bytes.fromhex("00005e005311 00005e005312"), bytes.fromhex("00005e0053ee 00005e005312")
CASES = {
    "another receiver": (lambda f: ROUTED + f[12:], lambda f: ELSEWHERE + f[12:]),
    "60 bytes of trailer": (lambda f: f + b"\1\2\3\4", lambda f: f + b"secret" * 10),
}


def check():
    seen = {}
    tag(paced((udp(n, text(n), (2000 + n * (not CONTROL), 53)) for n in range(3000)), 2 * MS))
    for name, (habit, odd) in CASES.items():
        write_pcap("exit", [(t, (odd if n == 1500 else habit)(f)) for n, (t, f) in enumerate(read_pcap("tagged"))])
        done = verify()
        assert done.code != 2, done.err
        seen[name] = done.of_packet(1500), done.code
    return any(word in ("clean", "intact") for word, _ in seen.values()), seen


main(check)
