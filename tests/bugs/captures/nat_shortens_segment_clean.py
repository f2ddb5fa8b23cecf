#!/usr/bin/env python3
"""A NAT that may drop takes the last 100 bytes off one TCP segment. No capture is merged.

Control: the function does not translate.
"""
# Fixed: N3043
from files import CLIENT, CONTROL, main, paced, read_pcap, tag, tcp, text, verify, write_pcap

SOURCE = CLIENT if CONTROL else bytes([203, 0, 113, 1])
SIZE, VICTIM = 500, 203


def check():
    tag(paced([tcp(n, n * SIZE, text(n, SIZE)) for n in range(1000)]))
    write_pcap("exit", [(time, tcp(n, n * SIZE, text(n, SIZE - 100 * (n == VICTIM)), src=SOURCE))
                        for n, (time, _) in enumerate(read_pcap("tagged"))])
    done = verify("--function=f=tagged,exit", "--may-drop=f", *["--allow=f=nat"] * (not CONTROL), link_changes=None)
    assert done.verdicts, done.err
    word = done.of_packet(VICTIM)
    return word in ("clean", "intact"), f"{done}; the segment's block is {word}"


main(check)
