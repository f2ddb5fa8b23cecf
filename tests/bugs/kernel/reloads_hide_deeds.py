#!/usr/bin/env python3
"""All three taps of a two-way chain are reloaded again and again, while both links and the function tamper.

The function is Linux's NAT, whose shaper nearly always holds some packets. Every deed must be told, nothing else may be
accused, and no packet may be of unknown contents. With --filters the programs are tc filters, and otherwise in tcx if
the kernel has that. With --control no tap is reloaded.
"""

# Fixed: N5300
# Fixed: N5300 --filters
# Needs: cores

import collections
import fcntl
import os
import re
import select
import signal
import socket
import struct
import sys
import time

import net
from routed import C4, MASQUERADE, S4, router
from testbed.script import wait_for

RELOADS = 20
TAPS = ("tagger", "witness", "exit")
CLIENT, INSIDE, SERVER, OUTSIDE = (f"02:00:00:00:00:0{n}" for n in range(1, 5))
HONEST = 5000

# Each deed has a port of its own. The server echoes what comes to the last two, and those are harmed on the way back.
DEEDS = {
    6001: "drop at tagger>fw",
    6002: "modify at fw>exit",
    6003: "inject at tagger>fw",
    6004: "reroute at fw",
    6005: "drop at fw",
    6006: "modify at fw",
    6007: "drop at fw>exit",
    6008: "modify at tagger>fw",
}
ECHOED = (HONEST, 6007, 6008)
ALTER = "@th,64,8 set 0xff"


def tamper():
    net.sh(
        f"""ip link add name round1 up master link1 type veth peer name round3; ip link set dev round3 master link3 up
        ip link add name rogue-port up master link1 type veth peer name rogue; ip link set dev rogue up
        for port in round1 round3 rogue-port; do
          bridge link set dev $port learning off flood off mcast_flood off bcast_flood off
        done
        bridge fdb replace {SERVER} dev round1 master static
        nft 'table bridge t {{ chain c {{ type filter hook prerouting priority 0;
          iifname "to-client" udp dport 6001 drop; iifname "to-eb" udp dport 6002 {ALTER};
          iifname "to-client" udp dport 6004 ether daddr set {SERVER};
          iifname "to-ea" udp sport 6007 drop; iifname "to-server" udp sport 6008 {ALTER}; }}; }}'"""
    )
    net.sh(
        f"""tc qdisc add dev ea root tbf rate 300kbit burst 200 limit 100000
        nft 'table ip t {{ chain c {{ type filter hook forward priority 0;
          udp dport 6005 drop; udp dport 6006 {ALTER}; }}; }}'""",
        "fw",
    )


def serve():
    lines = {net.listen(("", port), 256): port for port in (HONEST, *DEEDS)}
    while True:
        for line in select.select(lines, [], [])[0]:
            datagram, sender = line.recvfrom(100)
            if lines[line] in ECHOED:
                line.sendto(datagram, sender)


def forged():
    hosts = socket.inet_aton(C4) + socket.inet_aton(S4)
    ip = struct.pack("!BBHHHBB", 0x45, 0, 36, 0, 0x4000, 64, 17)
    ip += struct.pack("!H", net.checksum(ip + hosts) ^ 0xFFFF) + hosts
    link = bytes.fromhex((INSIDE + CLIENT).replace(":", "") + "0800")
    return link + ip + struct.pack("!HHHH", 7000, 6003, 16, 0) + os.urandom(8)


def send():
    """Until the file `done` is there. Returns how often it did each deed."""
    rogue = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    rogue.bind(("rogue", 0))
    net.enter("client")
    lines = {port: socket.socket(type=socket.SOCK_DGRAM) for port in (HONEST, *DEEDS)}
    for turn in net.paced(50, 600):
        deeds, place = divmod(turn, len(DEEDS))
        if place == 0 and os.path.exists("done"):
            return deeds
        port = list(DEEDS)[place]
        if port == 6003:
            rogue.send(forged())
        else:
            lines[port].sendto(b"\0" + os.urandom(8), (S4, port))
        for _ in range(8):
            lines[HONEST].sendto(b"\0" + os.urandom(8), (S4, HONEST))


def reload(cluster):
    leaving = [cluster.processes[tap] for tap in TAPS]
    cluster.signal(signal.SIGUSR2, *TAPS)
    for tap in TAPS:
        with open(f"data/state/{tap}/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        cluster.start(tap)
    for process in leaving:
        process.wait(60)
    wait_for(lambda: all(cluster.metric(tap, "tap_kernel_chains") for tap in TAPS), 30, "the new processes")


def job():
    router(MASQUERADE)
    tamper()
    if "--filters" in sys.argv:
        net.sh("for end in client ea eb server; do tc qdisc add dev to-$end clsact; done")
    cluster = net.Cluster(
        net.chain(
            tagger=["to-client:rx", "to-server:rx back"],
            enters=[f"to-ea:tx mac {INSIDE}", f"to-eb:tx back mac {OUTSIDE}"],
            leaves=["to-eb:rx", "to-ea:rx back"],
            exit=[f"to-server:tx mac {SERVER}", f"to-client:tx back mac {CLIENT}"],
            function='allow = ["nat"]',
        )
    )
    net.Job("server", serve)
    wait_for(lambda: net.sh("ss -Hlun sport = :6008", "server"), 30, "the server")
    began = len(cluster.verdicts(wait=0))
    sender = net.Job(None, send)
    for _ in range(RELOADS):
        time.sleep(0.7)
        if not net.CONTROL:
            reload(cluster)
    open("done", "w").close()
    deeds = sender.result()
    wait_for(cluster.healthy, 30, "the verdicts")
    verdicts = cluster.verdicts()[began:]
    found = collections.Counter()
    for finding in (finding for verdict in verdicts for finding in verdict.get("findings", [])):
        found[f"{finding['kind']} at {finding['where']}"] += finding["packets"] + finding.get("sequels", 0)
    unknown = [verdict["reason"] for verdict in verdicts if verdict.get("contents") == "unknown"]
    hubs = re.findall(r": cwhub\d+:", net.sh("ip -o link"))
    is_right = found == dict.fromkeys(DEEDS.values(), deeds) and not unknown and len(hubs) == 1
    return not is_right, (f"{deeds} of each deed", dict(found), net.tally(verdicts), f"unknown: {unknown}", hubs)


net.main(job)
