#!/usr/bin/env python3
"""Among nothing but identical packets, 2 ms apart, a link drops one and replays another 3 s later.

The dropped copy's block may be neither clean nor intact. Control: no replay.
"""
# Open: N580
from files import CONTROL, MS, main, paced, read_pcap, tag, udp, verify, write_pcap


def check():
    with open("key", "w") as key:
        key.write(f"{1:064x}")
    tag(paced([udp(0, b"keepalive")] * 3000, 2 * MS))
    sent = list(read_pcap("tagged"))
    write_pcap("exit", sorted(sent[:600] + sent[601:] + [sent[2100]] * (not CONTROL)))
    done = verify()
    assert done.code != 2, done.err
    return done.of_packet(600) in ("clean", "intact"), f"{done}, its block is {done.of_packet(600)}"


main(check)
