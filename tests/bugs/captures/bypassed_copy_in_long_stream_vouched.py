#!/usr/bin/env python3
"""Among 8,000 identical packets, verified without `--entry`, the last of an early block goes round a function.

That block may be neither clean nor intact. Control: the stream has 2,000 packets.
"""
# Fixed: N1371
import csv
from files import CONTROL, MS, main, paced, read_pcap, tag, udp, verify, write_pcap


def check():
    with open("key", "w") as key:
        key.write(f"{1:064x}")
    tag(paced([udp(0, b"keepalive")] * (2000 if CONTROL else 8000), 5 * MS))
    sent = list(read_pcap("tagged"))
    with open("index.csv") as rows:
        ends = list({(row["flow"], row["block"]): n for n, row in enumerate(csv.DictReader(rows))}.values())
    write_pcap("exit", sent)
    seen = []
    for victim in ends[1:7]:
        write_pcap("inside", sent[:victim] + sent[victim + 1:])
        done = verify("--function=fw=inside,inside", entry=None)
        assert done.code != 2, done.err
        seen.append(done.of_packet(victim))
    return bool({"clean", "intact"} & set(seen)), f"its block is {seen}"


main(check)
