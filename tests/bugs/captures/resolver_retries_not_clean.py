#!/usr/bin/env python3
"""A resolver sends some queries again, byte for byte. A firewall blocks a few, and five packets are harmed.

Each deed must be told once, and no block may be unknown but those with a copy within 400 ms of a harmed one.
The others must be clean, but for the last two seconds' and the rare round whose MAC the jitter hides.
Control: each retry has its own IP id.
"""
# Fixed: G36
import csv
import random

from files import CONTROL, MS, SECOND, START, US, main, read_pcap, tag, text, udp, verify, write_pcap

SECONDS = 30
WAITS = (200 * MS, 800 * MS, SECOND, 2 * SECOND, 5 * SECOND)


def queries(chance, wait):
    rate, time, packets = chance.choice((100, 400)), START, []
    while time < START + SECONDS * SECOND:
        time += int(chance.expovariate(rate / SECOND))
        query, ports = text(len(packets)), (chance.randrange(1024, 65536), 53)
        packets += [(time + n * wait, udp(n * CONTROL, query, ports)) for n in range(chance.choice((1, 1, 1, 2, 3)))]
    return sorted(packet for packet in packets if packet[0] <= time)


def play(seed):
    """Returns how many packets of untouched blocks are not clean, of how many, and whether the deeds are told right."""
    chance = random.Random(seed)
    tag(queries(chance, WAITS[seed % len(WAITS)]))
    sent = list(read_pcap("tagged"))
    victims = chance.sample(range(len(sent)), 5)
    dropped, lost, altered, rerouted, replayed = victims
    blocked = {n for n in range(len(sent)) if chance.random() < 0.02} - set(victims)

    def capture(name, delay, missing, change=lambda n, frame: [frame]):
        clock, time, packets = chance.randrange(-SECOND, SECOND), 0, []
        for n, (left, frame) in enumerate(sent):
            time = max(time, left + delay + int(chance.gauss(0, 200 * US)))
            packets += [(time + clock, each) for each in change(n, frame) if n not in missing]
        write_pcap(name, packets)

    def on_last_link(n, frame):
        return [frame[:-1] + b"!"] if n == altered else [frame] * (1 + (n == replayed))

    capture("before", MS, {dropped, rerouted})
    capture("after", 2 * MS, {dropped, rerouted} | blocked)
    capture("exit", 3 * MS, {dropped, lost} | blocked, on_last_link)
    done = verify("--function", "firewall=before,after", "--may-drop", "firewall")
    assert done.code == 1, done.err

    with open("index.csv") as rows:
        blocks = [(row["flow"], int(row["block"])) for row in csv.DictReader(rows)]
    last = {block for block, (time, _) in zip(blocks, sent) if time > sent[-1][0] - 2 * SECOND}
    wanted = set(blocks) - last
    for when, harmed in (sent[n] for n in victims):
        wanted -= {block for block, (t, frame) in zip(blocks, sent) if frame == harmed and abs(t - when) < 410 * MS}
    # A replay is of no block, and may be told in the next.
    wanted -= {(v["flow"], v["block"]) for v in done.verdicts if [f["kind"] for f in v["findings"]] == ["inject"]}
    untouched = [v for v in done.verdicts if (v["flow"], v["block"]) in wanted]
    is_told = done.findings == {"drop": 2, "modify": 1, "reroute": 1, "inject": 1}
    is_told &= all(done.of_packet(n) in ("tampered", "unknown") for n in victims if n != replayed)
    doubted = sum(v["packets"] for v in untouched if v["verdict"] != "clean")
    is_told &= not any(v["findings"] or v.get("contents") == "unknown" for v in untouched)
    return doubted, sum(v["packets"] for v in untouched), is_told


def check():
    doubted, untouched, told = map(sum, zip(*map(play, range(20))))
    seen = f"{doubted} of {untouched} untouched packets are not clean; {told} of 20 captures are told right"
    return doubted > untouched / 100 or told < 20, seen


main(check)
