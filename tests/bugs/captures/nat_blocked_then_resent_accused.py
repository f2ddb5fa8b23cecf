#!/usr/bin/env python3
"""A NAT that may drop blocks a segment of 1,000 bytes. It is sent again 200 ms later, and passes. Nothing may be found.

The NAT's card cuts each segment in two, and IP ids are 0, as if with IPv6. Control: the NAT blocks nothing.
"""
# Fixed: N3443
from files import CLIENT, CONTROL, MS, US, main, paced, read_pcap, tag, tcp, text, verify, write_pcap

PUBLIC, SIZE, BLOCKED = bytes([203, 0, 113, 5]), 1000, 100


def frame(n, start=0, end=SIZE, src=CLIENT):
    return tcp(0, n * SIZE + start, text(n, SIZE)[start:end], src=src)


def check():
    first, rest = range(BLOCKED + 1), range(BLOCKED, 300)
    tag([*paced(map(frame, first)), *paced(map(frame, rest), start=(20 * BLOCKED + 200) * MS)])
    entered, numbers = list(read_pcap("tagged")), [*first, *rest]
    left = [
        (time + 200 * US, frame(numbers[nth], start, start + SIZE // 2, PUBLIC))
        for nth, (time, _) in enumerate(entered)
        for start in (0, SIZE // 2)
        if nth != BLOCKED or CONTROL
    ]
    write_pcap("before", [(time + 100 * US, whole) for time, whole in entered])
    write_pcap("after", left)
    write_pcap("exit", [(time + 100 * US, piece) for time, piece in left])
    done = verify("--function", "nat=before,after", "--allow=nat=nat", "--may-drop=nat", link_changes=None)
    assert done.verdicts, done.err
    return bool(done.findings), str(done)


main(check)
