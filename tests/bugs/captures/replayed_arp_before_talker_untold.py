#!/usr/bin/env python3
"""A function sends one ARP request. The next link replays it 50 times, and the next function blocks the replays.

Control: the second function has no `link_talk`.
"""
# Fixed: N3040
from files import CLIENT, CONTROL, MS, SERVER, main, paced, read_pcap, tag, text, udp, verify, write_pcap

OWN = bytes.fromhex("00005e0053aa")
REQUEST = b"\xff" * 6 + OWN + bytes.fromhex("0806 0001 0800 0604 0001") + OWN + CLIENT + bytes(6) + SERVER


def check():
    tag(paced([udp(n, text(n)) for n in range(500)], 10 * MS))
    honest = sorted([*read_pcap("tagged"), *paced([REQUEST], start=1005 * MS)])
    write_pcap("left", honest)
    write_pcap("came", sorted([*honest, *paced([REQUEST] * 50, start=2005 * MS)]))
    write_pcap("exit", honest)
    done = verify("--function=f=tagged,left", "--function=g=came,exit", "--allow=f=link_talk", "--may-drop=g",
                  *["--allow=g=link_talk"] * (not CONTROL), link_changes=None)
    assert done.verdicts, done.err
    return done.code == 0, str(done)


main(check)
