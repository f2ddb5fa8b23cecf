"""A client's datagrams all have the IPv4 id 0, and the exit's server merges them, which numbers them anew.

That must be no finding. With --rising their ids rise already, and they must be clean. With --alter the last link
changes each one's payload, which must be a finding.
"""

# Fixed: K24
# Fixed: K24 --rising
# Fixed: K24 --alter

import os
import socket
import sys
import time

from net import SERVER, Cluster, Job, cable_and_card, chain, findings, main, network, sh, sink, tally, trickle

BURSTS, EACH, PORT = 50, 10, 7000
RISING = "--rising" in sys.argv


def send():
    line = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    line.setsockopt(socket.IPPROTO_IP, 10, 2)  # IP_PMTUDISC_DO, with which an unconnected socket's id is 0.
    if RISING:
        line.connect((SERVER, PORT))
    for _ in range(BURSTS):
        for _ in range(EACH):
            line.sendto(b"ok" + os.urandom(998), (SERVER, PORT))
        time.sleep(0.03)


def count_merged():
    line, merged = socket.socket(socket.AF_PACKET, socket.SOCK_RAW), 0
    line.bind(("eth0", 0x0800))
    line.settimeout(2)
    try:
        while True:
            merged += len(line.recv(70000)) > 2000
    except TimeoutError:
        return merged


def test():
    network()
    cable_and_card()
    sh("ethtool -K card rx-udp-gro-forwarding on; ethtool -K cable tx off")
    hook = "type filter hook input priority 0"
    sh(f"nft 'table ip t {{ chain c {{ {hook}; udp dport {PORT} drop; }}; }}'", "server")
    if "--alter" in sys.argv:
        rule = f"oifname cable udp dport {PORT} @th,64,16 set 0"
        sh(f"nft 'table bridge t {{ chain c {{ type filter hook forward priority 0; {rule}; }}; }}'")
    cluster = Cluster(chain())
    jobs = [Job("server", count_merged), Job("server", sink), Job("client", send), Job("client", trickle, 6)]
    assert [job.result() for job in jobs][0] > 0, "none was merged"
    verdicts = cluster.verdicts()
    found, counts = findings(verdicts), tally(verdicts)
    unknown = sum(each["packets"] for each in verdicts if each.get("contents") == "unknown")
    if "--alter" in sys.argv:
        stands = found != {"modify at fw>exit": BURSTS * EACH}
    else:
        stands = bool(found) or (unknown > 0) == RISING
    return stands, f"verdicts {counts}, findings {found}, {unknown} of unknown contents"


main(test)
