#!/usr/bin/env python3
"""A firewall blocks the first packets, and an honest NAT that may not drop follows. Both have 1 ms of jitter.

30% of packets are keepalives (IP id 0) of three connections. There may be no finding.
--drop: all are, each of its own connection, with no jitter. The NAT picks random ports, and the last link drops
a packet. That packet's block may not be vouched for.
Control: each keepalive has its own IP id.
"""
# Fixed: N1083
# Fixed: N1083 --drop
import random
import sys
from files import CONTROL, MS, START, TAG_OPTIONS, US, main, read_pcap, run, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])
DROP = "--drop" in sys.argv
GAP, LINK, JITTER = (30 * MS, 2 * MS, 0) if DROP else (5 * MS, 30 * MS, MS)
SEEDS = range(1, 21) if DROP else (14, 40, 78, 91, 213, 423)


def is_misjudged(seed):
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    chance, time, sent = random.Random(seed), START, []
    for n in range(400):
        time += int(chance.expovariate(1 / GAP)) + 20 * US
        sent.append((time, (n + 1) * CONTROL, b"keepalive", 1024 + (n if DROP else chance.randrange(3)))
                    if DROP or chance.random() < 0.3 else (time, n + 1, text(n), 9000 + n % 3))
    write_pcap("in", [(t, udp(i, data, (port, 53))) for t, i, data, port in sent])
    assert run("tag", "in", *TAG_OPTIONS, "--flows", "connection").code == 0
    times, frames = zip(*read_pcap("tagged"))
    ports = chance.sample(range(20000, 30000), len(sent))
    translated = [udp(i, data, (new if DROP else port, 53), src=PUBLIC) for (_, i, data, port), new in zip(sent, ports)]
    blocked, dropped = chance.randrange(1, 40), chance.randrange(40, 400)

    def cross(packets, delay):
        last, out = 0, []
        for t, n in packets:
            last = max(last + US, t + delay + int(abs(chance.gauss(0, JITTER))))
            out.append((last, n))
        return out

    packets = cross([(t, n) for n, t in enumerate(times)], LINK)
    write_pcap("fw_in", [(t, frames[n]) for t, n in packets])
    packets = cross(packets[blocked:], 30 * US)
    write_pcap("fw_out", [(t, frames[n]) for t, n in packets])
    packets = cross(packets, LINK)
    write_pcap("nat_in", [(t, frames[n]) for t, n in packets])
    packets = cross(packets, 30 * US)
    write_pcap("nat_out", [(t, translated[n]) for t, n in packets])
    write_pcap("exit", [(t, translated[n]) for t, n in cross(packets, LINK) if not (DROP and n == dropped)])
    done = verify("--function=fw=fw_in,fw_out", "--may-drop=fw", "--function=nat=nat_in,nat_out", "--allow=nat=nat")
    assert done.code in (0, 1, 3), done.err
    return done.of_packet(dropped) in ("clean", "intact") if DROP else bool(done.findings)


def check():
    seen = [seed for seed in SEEDS if is_misjudged(seed)]
    return bool(seen), f"seeds misjudged: {seen}"


main(check)
