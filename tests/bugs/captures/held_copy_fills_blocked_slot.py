#!/usr/bin/env python3
"""A firewall blocks one of 50 keepalives a second. The last link holds an earlier one for 2 s, until just that time.

The held copy's block may be neither clean nor intact. Control: the firewall blocks none.
"""
# Fixed: N572
from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap


def check():
    with open("key", "w") as key:
        key.write(f"{1:064x}")
    tag(paced((udp(n, text(n), (7, 8)) if n % 2 else udp(0, b"keepalive") for n in range(2000)), 10 * MS))
    sent = list(read_pcap("tagged"))
    held, blocked = 400, 600
    passed = {n: packet for n, packet in enumerate(sent) if n != blocked or CONTROL}
    write_pcap("passed", passed.values())
    write_pcap("exit", sorted({**passed, held: sent[blocked]}.values()))
    done = verify("--function=fw=tagged,passed", "--may-drop=fw")
    assert done.code != 2, done.err
    return done.of_packet(held) in ("clean", "intact"), f"{done}, its block is {done.of_packet(held)}"


main(check)
