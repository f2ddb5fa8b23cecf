"""A declared shaper cuts the chain's merged frames, and drops some of the pieces. Its link also drops chosen datagrams.
No more packets may read as congestion than the shaper has dropped.

With --control the same datagrams are sent one by one.
"""

# Fixed: N1760

import json
import os
import socket
import time

from net import CONTROL, SERVER, Cluster, Job, chain, findings, main, network, sh
from testbed.script import wait_for

UDP_SEGMENT = 103
BURSTS, AIMED, PIECES, SIZE = 10, 5, 50, 1200


def send():
    aimed, bulk = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    bulk.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SIZE)
    for _ in range(BURSTS):
        for _ in range(AIMED):
            aimed.sendto(os.urandom(20), (SERVER, 6090))
        for size in [SIZE] * PIECES if CONTROL else [SIZE * PIECES]:
            bulk.sendto(os.urandom(size), (SERVER, 5000))
        time.sleep(0.4)


def test():
    network()
    sh("""tc qdisc add dev out clsact; ip link add name host up type bridge mcast_snooping 0
        ip link set dev out master host
        ip link add name cable up master link2 type veth peer name card; ip link set dev card master host up
        tc qdisc add dev cable root tbf rate 5mbit burst 16k latency 5ms
        nft 'table bridge t { chain c { type filter hook prerouting priority 0;
          iifname card udp dport 6090 drop; }; }'""")
    cluster = Cluster(chain(function='queues = ["cable"]'))
    Job("client", send).result()
    counted = json.loads(sh("tc -s -j qdisc show dev cable root"))[0]["drops"]
    assert counted, "the shaper dropped nothing"
    missing = counted + BURSTS * AIMED
    wait_for(lambda: sum(findings(cluster.verdicts(wait=1)).values()) >= missing, 60, "a finding for each drop")
    found = [finding for verdict in cluster.verdicts(wait=0) for finding in verdict["findings"]]
    congestion = sum(finding["packets"] for finding in found if finding.get("congestion"))
    return congestion > counted, f"of {missing} drops, {counted} were counted and {congestion} read as congestion"


main(test)
