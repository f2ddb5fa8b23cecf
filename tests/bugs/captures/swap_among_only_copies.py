#!/usr/bin/env python3
"""Among nothing but identical packets, 2 ms apart, a link drops one and replays another 3 s later.

That is a limit: an honest queue writes the same file, and may not be accused. The drop alone must be told.
"""
# Fixed: N580
from files import MS, main, paced, read_pcap, tag, udp, verify, write_pcap


def check():
    with open("key", "w") as key:
        key.write(f"{1:064x}")
    tag(paced([udp(0, b"keepalive")] * 3000, 2 * MS))
    sent = list(read_pcap("tagged"))
    dropped = sent[:600] + sent[601:]
    delays = [sent[n + (600 <= n < 2100)][0] - time for n, (time, _) in enumerate(sent)]
    queued = [(time + delay, frame) for (time, frame), delay in zip(sent, delays)]
    assert sorted(dropped + [sent[2100]]) == queued and max(delays) <= 5 * MS

    write_pcap("exit", queued)
    both = verify()
    write_pcap("exit", dropped)
    alone = verify()
    is_told = alone.findings == {"drop": 1} and alone.of_packet(600) in ("tampered", "unknown")
    return both.code != 0 or not is_told, f"with the replay: {both}; without: {alone}"


main(check)
