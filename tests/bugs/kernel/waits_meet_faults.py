#!/usr/bin/env python3
"""UDP floods and TCP streams keep changing their CPUs, while the tagger has a fault and the chain's settings change.

No datagram may be lost or reordered, no CPU may stand still for 0.5 s, and only the drops of port 6000 may be told.
A hold device that is deleted takes its frames along, so with `--faults delete` or `down` only the CPUs are judged.
`--tx` has the tagger at a tx point, and `--local` also has the senders on its host. `--control` has no faults.
It is for testers, and no part of CI: Linux itself may reorder a flood that leaves a busy CPU (N6100).
"""

import os
import random
import signal
import socket
import struct
import sys
import time

import net
from reloads_meet_faults import DATING, option, seconds
from testbed.script import wait_for

LOCAL = "--local" in sys.argv
SENDER = None if LOCAL else "client"
FAULTS = option("--faults", "kill,pause,reload").split(",")
DROPPED, FLOODS, STREAMS = 6000, (5000, 5001), (5100, 5101)
DELAYS = option("--delays", "3,1,20").split(",")


def settings(delay):
    more = f'max_delay = "{delay}ms"'
    return net.chain("fw-in:tx", enters=None, more=more) if LOCAL or "--tx" in sys.argv else net.chain(more=more)


def until_done(pause):
    while not os.path.exists("done"):
        yield time.sleep(pause)


def move():
    os.sched_setaffinity(0, [random.choice(net.CPUS)])


def flood(port):
    line, sent = socket.socket(type=socket.SOCK_DGRAM), 0
    for _ in until_done(0.002):
        for _ in range(2):
            move()
            for _ in range(random.choice((1, 5, 20, 150))):
                line.sendto(struct.pack("!I", sent), (net.SERVER, port))
                sent += 1
    return sent


def count(port):
    """Returns how many came, and when one came after a later one."""
    line, got, highest, late = net.listen(("", port), 256), 0, -1, []
    line.settimeout(5)
    try:
        while True:
            number = struct.unpack("!I", line.recv(4))[0]
            got, highest = got + 1, max(highest, number)
            late += [time.time()] * (number < highest)
    except TimeoutError:
        return got, late


def stream(port):
    with socket.create_connection((net.SERVER, port)) as line:
        for _ in until_done(0.004):
            move()
            line.sendall(bytes(200_000))


def swallow(port):
    line = socket.create_server(("", port)).accept()[0]
    while line.recv(1 << 20):
        pass


def tamper():
    line = socket.socket(type=socket.SOCK_DGRAM)
    return [time.time() for _ in until_done(0.1) if line.sendto(os.urandom(8), (net.SERVER, DROPPED))]


def watch_cpu(cpu):
    """Returns when, and for how many milliseconds, the CPU ran no task."""
    os.sched_setaffinity(0, [cpu])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    last, stalls = time.time(), []
    for _ in until_done(0.002):
        before, last = last, time.time()
        stalls += [(before, round((last - before) * 1000))] * (last - before > 0.02)
    return stalls


def strike(cluster, fault):
    tagger = cluster.processes["tagger"]
    if fault in ("delete", "down"):
        form = "link delete dev {}" if fault == "delete" else "link set dev {} down"
        names = [line.split(":")[1].strip() for line in net.sh("ip -o link").splitlines() if ": cwhold" in line]
        batch = "\n".join(map(form.format, names))
        net.sh(f"ip -force -batch - <<E\n{batch}\nE", check=False)
    elif fault == "pause":
        tagger.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        tagger.send_signal(signal.SIGCONT)
    elif fault == "kill":
        tagger.kill()
        tagger.wait()
        cluster.start("tagger")
    else:
        tagger.send_signal(signal.SIGUSR2)
        net.sh("flock data/state/tagger/lock true")
        cluster.start("tagger")
        tagger.wait(60)


def change(cluster, turn):
    with open("chain.toml", "w") as file:
        file.write(settings(DELAYS[(turn // 2 + 1) % len(DELAYS)]))
    words = ("rotate-key", "web") if turn % 2 else ("apply", "chain.toml")
    net.start([cluster.program, "chain", *words, "--data-dir", "data"])
    time.sleep(random.uniform(0, 0.2))


def test():
    net.network()
    rule = f"type filter hook forward priority 0; udp dport {DROPPED} drop;"
    net.sh(f"nft 'table bridge t {{ chain c {{ {rule} }}; }}'", "fw")
    if LOCAL:
        net.sh("ip address add 192.0.2.3/24 dev link1")
        net.sh(f"ip neighbour add {net.SERVER} lladdr {net.SERVER_MAC} dev link1")
        net.sh("sysctl -qw net.ipv4.conf.all.arp_ignore=1")  # Or link2 would answer for it, past the tagger.
    cluster = net.Cluster(settings(DELAYS[0]))
    counts = [net.Job("server", count, port) for port in FLOODS]
    for port in STREAMS:
        net.Job("server", swallow, port)
    wait_for(lambda: len(net.sh("ss -Hltun", "server").splitlines()) == len(FLOODS + STREAMS), 30, "the servers")
    watches = [net.Job(None, watch_cpu, cpu) for cpu in net.CPUS]
    floods = [net.Job(SENDER, flood, port) for port in FLOODS]
    streams = [net.Job(SENDER, stream, port) for port in STREAMS]
    deeds, began, held = net.Job(SENDER, tamper), time.time(), 0
    for turn in range(int(option("--rounds", 6))):
        time.sleep(3)
        held += cluster.metric("tagger", "tap_delayed_total")
        if not net.CONTROL:
            change(cluster, turn)
            print(f"{time.time() - began:.1f} s: {FAULTS[turn % len(FAULTS)]}")
            strike(cluster, FAULTS[turn % len(FAULTS)])
    time.sleep(2)
    open("done", "w").close()
    assert held, "no packet was held"
    sent, _ = [job.result() for job in floods], [job.result() for job in streams]
    got, late = zip(*(job.result() for job in counts))
    late = [round(moment - began, 1) for moments in late for moment in moments]
    stalls = sorted((round(moment - began, 1), ms) for job in watches for moment, ms in job.result())
    verdicts = cluster.verdicts(wait=0)
    found = [each for verdict in verdicts for each in verdict.get("findings", [])]
    wrongs = [each for each in found if each["kind"] != "drop" or each.get("dest_port", DROPPED) != DROPPED]
    told, done = sum(each["packets"] for each in found), deeds.result()
    unknown = [each for each in verdicts if each.get("contents") == "unknown"]
    gaps = [(seconds(each["first_time"]) - DATING, seconds(each["last_time"]) + DATING) for each in unknown]
    plain = sum(not any(first <= moment <= last for first, last in gaps) for moment in done)
    is_harmed = bool(sum(got) != sum(sent) or late or wrongs or not plain <= told <= len(done))
    seen = (
        f"{sum(got)} of {sum(sent)} datagrams, {len(late)} late at {sorted(set(late))}",
        f"{told} of {len(done)} drops told, {plain} were outside gaps",
        f"stalls {stalls}",
        net.sh("nstat -asz TcpExtTCPOFOQueue TcpInSegs", "server").split()[1:],
        net.sh("grep -h 'is held' tagger.log | cut -c 1-200", check=False),
        wrongs[:3],
        net.tally(verdicts),
    )
    return any(ms > 500 for _, ms in stalls) or (is_harmed and not {"delete", "down"} & set(FAULTS)), seen


net.main(test)
