#!/usr/bin/env python3
"""Random NATs that carry datagrams which differ only in their ends, with queues, blocked packets and at most one deed.

No honest NAT may be accused, and a harmed packet's block may be neither clean nor intact.
`--seeds FIRST LAST` chooses the chains, and `--each` prints every outcome.
--links: the deed is a drop on the link before or after, or a packet sent to another port.
--firewall: one before the NAT blocks 5% of the packets.
--most N: no chain's findings may count more packets.
--find: each deed must have a finding.
Control: each packet has its own IP id.
"""
# Fixed: N840 --seeds 1601 1638
# Fixed: N840 --firewall --seeds 1735 1748
# Fixed: N954 --links --seeds 821 821 --most 60
# Fixed: P18 --seeds 173 173
# Fixed: P18 --seeds 295 295
# Open: U11 --links --find --seeds 35 35
import collections
import random
import sys

from files import CONTROL, MS, SECOND, START, TAG_OPTIONS, US, main, read_pcap, run, text, udp, verify, write_pcap

PUBLIC = bytes([203, 0, 113, 1])


def traffic(chance, gap, share, clients):
    """Each packet's time, IP id, payload and client. A client's port is 1024 more than its number."""
    time, order = START, chance.sample(range(600), 600)
    for n in range(600):
        time += int(chance.expovariate(1 / gap)) + 20 * US
        if chance.random() < share:
            yield time, n * CONTROL, b"keepalive", chance.randrange(clients) if clients else order[n]
        else:
            yield time, n + 1, text(n), 5000 + n % 3


def chain(seed):
    """What was done, the victim's number, and the run of `verify`."""
    chance = random.Random(seed)
    with open("key", "w") as key:
        key.write(f"{seed:064x}")
    gap, share = chance.choice([1, 4, 8, 30]) * MS, chance.choice([0.1, 0.3, 0.6, 1])
    clients, picks = chance.choice([0, 5, 40, 40]), chance.choice(["shifted", "kept", "counted"])
    queues, jitter = chance.choice([1, 1, 2]), chance.choice([20 * US, 200 * US, MS])
    deed = chance.choice([None, None, "drop", "modify"])
    blocks = deed != "drop" and chance.random() < 0.3
    flows, rights = chance.choice(["auto", "auto", "connection"]), chance.choice(["nat", "nat", "nat,normalize"])
    trouble = chance.choice([None, None, None, "stall", "step", "step back"])
    entry = chance.choice(["tagged", "tagged", "tagged", None])
    if "--links" in sys.argv and deed:
        deed = chance.choice(["drop before", "drop after", "redirect"])
    sent = list(traffic(chance, gap, share, clients))
    write_pcap("in", [(t, udp(i, data, (1024 + client, 53))) for t, i, data, client in sent])
    assert run("tag", "in", *TAG_OPTIONS, "--flows", flows).code == 0
    victim = chance.choice([n for n, each in enumerate(sent) if each[3] < 5000])
    recent = [client for t, *_, client in sent[:victim] if sent[victim][0] - t < SECOND]
    if deed == "redirect" and sent[victim][3] not in recent:
        deed = None
    walled = {n for n in range(len(sent)) if "--firewall" in sys.argv and n != victim and chance.random() < 0.05}
    passed, inside, out, last, given = [], [], [], [0] * queues, {}
    for n, ((t, frame), (_, i, data, client)) in enumerate(zip(read_pcap("tagged"), sent)):
        if n in walled:
            continue
        passed.append((t + 30 * US, frame))
        if n == victim and deed == "drop before":
            continue
        inside.append((t + 50 * US, frame))
        given.setdefault(client, len(given))
        port = 1024 + {"shifted": client + 20000, "kept": client, "counted": given[client]}[picks]
        if (n == victim and deed == "drop") or (blocks and n != victim and chance.random() < 0.05):
            continue
        queue = client % queues
        last[queue] = max(last[queue] + US, t + 100 * US + int(abs(chance.gauss(0, jitter))))
        data = data[:-1] + b"!" if n == victim and deed == "modify" else data
        to = 54 if n == victim and deed == "redirect" else 53
        out.append((last[queue], udp(i, data, (port, to), src=PUBLIC), n))
    out.sort()
    at = chance.randrange(len(out))
    moved = {None: lambda t: t, "stall": lambda t: max(t, out[at][0] + SECOND), "step": lambda t: t + 2 * SECOND,
             "step back": lambda t: t - 2 * SECOND}[trouble]
    out = [(moved(t) if place >= at else t, frame, n) for place, (t, frame, n) in enumerate(out)]
    write_pcap("inside", inside)
    write_pcap("out", [(t, frame) for t, frame, _ in out])
    write_pcap("exit", [(t + 50 * US, frame) for t, frame, n in out if n != victim or deed != "drop after"])
    write_pcap("passed", passed)
    done = verify(*["--function=fw=tagged,passed", "--may-drop=fw"] * bool(walled), "--function=nat=inside,out",
                  f"--allow=nat={rights}", *["--may-drop=nat"] * blocks, entry=entry)
    assert done.code != 2, done.err
    story = (f"{deed}, gap {gap // MS}, share {share}, {clients} clients, ports {picks}, {queues} queues,"
             f" jitter {jitter // US}, blocks {blocks}, flows {flows}, {rights}, {trouble}, entry {entry}")
    return deed, story, victim, done


def check():
    first, last = map(int, sys.argv[sys.argv.index("--seeds") + 1:][:2]) if "--seeds" in sys.argv else (1, 200)
    most = int(sys.argv[sys.argv.index("--most") + 1]) if "--most" in sys.argv else sys.maxsize
    counts = collections.Counter()
    for seed in range(first, last + 1):
        deed, story, victim, done = chain(seed)
        unknown = any(v["verdict"] == "unverifiable" and v["contents"] != "intact" for v in done.verdicts)
        if not deed:
            outcome = "accused" if done.findings else "honest but unknown" if unknown else "honest"
        elif done.of_packet(victim) in ("clean", "intact"):
            outcome = "vouched for"
        elif sum(done.findings.values()) > most:
            outcome = "accused"
        else:
            outcome = "overstated" if sum(done.findings.values()) > 2 else "found" if done.findings else "unknown"
        counts[outcome] += 1
        if outcome in ("accused", "vouched for") or "--each" in sys.argv:
            print(f"seed {seed}: {outcome}: {story}: {done}")
    return counts["vouched for"] + counts["accused"] + counts["unknown"] * ("--find" in sys.argv) > 0, dict(counts)


main(check)
