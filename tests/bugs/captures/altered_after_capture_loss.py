#!/usr/bin/env python3
"""A firewall with --may-drop alters a packet, and its input's capture says at its end that it missed another frame.

The altered packet's block must not be clean or intact. Control: the capture missed none.
"""

# Fixed: N67

import struct

from files import CONTROL, MS, main, paced, read_pcap, tag, text, udp, verify, write_pcap, write_pcapng


def check():
    tag(paced((udp(i, text(i), (1000 + i % 4, 53)) for i in range(3000)), 10 * MS))
    sent = list(read_pcap("tagged"))
    write_pcapng("in", sent if CONTROL else sent[:1000] + sent[1001:])
    with open("in", "ab") as file:  # An interface statistics block, with isb_ifdrop.
        file.write(struct.pack("<5IHHQII", 5, 40, 0, 0, 0, 5, 8, int(not CONTROL), 0, 40))
    vouched = []
    for victim in range(60):
        time, frame = sent[victim]
        write_pcap("exit", sent[:victim] + [(time, frame[:-1] + b"!")] + sent[victim + 1:])
        done = verify("--function", "firewall=in,exit", "--may-drop", "firewall")
        if done.of_packet(victim) in ("clean", "intact"):
            vouched.append((victim, done.of_packet(victim), str(done)))
    return bool(vouched), f"{len(vouched)} of 60 packets, altered one at a time, were vouched for: {vouched[:3]}"


main(check)
