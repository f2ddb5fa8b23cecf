"""V309. At a VXLAN point only a datagram's first fragment is held. The others pass it, and the receiver discards them.

Promise: a hold loses no packet, and keeps each connection in order. Outer fragments are supported (taps.md, Offloads).

A tunnel carries jumbo frames of 8,000 bytes over links of 1,500, so Linux sends each in six fragments. It sends
16 (--burst) at a time, 2,000 a second, from one CPU. The receiver has Linux's defaults. There is no fault.
With --devices the tunnel is Linux's own, all links have 1,500, and a bridged guest sends 24 datagrams of 8,000 bytes
through it 20 times a second.
With --control the chain has `carries = "none"`. With --plain it is held, but at plain points.
"""

import os
import socket
import sys
import time

from harness import (CLIENT, CONTROL, CPUS, SERVER, SERVER_MAC, Cluster, Flow, Job, chain, findings, listen, main,
                     namespaces,
                     network, option, paced, sh, tally, udp_frame, warnings)
from testbed.traffic import vxlan

DEVICES = "--devices" in sys.argv
BURST, RATE, SIZE = option("burst", 24 if DEVICES else 16), option("rate", 480 if DEVICES else 2000), option("size",
                                                                                                             8000)


def send():
    os.sched_setaffinity(0, CPUS[-1:])
    line, sent = socket.socket(type=socket.SOCK_DGRAM), 0
    for _ in paced(RATE / BURST, 15):
        for datagram in [vxlan(100) + udp_frame(sent + each, "10.0.0.1", "10.0.0.2", more=bytes(SIZE - 54))
                         for each in range(BURST)]:
            sent += line.sendto(datagram, (SERVER, 4789)) > 0
    return sent


def receive():
    line, got = listen(("", 4789), 256), 0
    line.settimeout(2)
    try:
        while line.recv(65536):
            got += 1
    except TimeoutError:
        return got


def make_tunnel():
    namespaces("guest")
    sh(f"""ip link add name vx up type vxlan id 100 remote {SERVER} dstport 4789
        ip link add name port up type veth peer name eth0 netns guest
        ip link add name both up type bridge mcast_snooping 0
        ip link set dev vx master both; ip link set dev port master both""", "client")
    sh("ip link set dev eth0 up; ip address add 10.0.0.1/24 dev eth0", "guest")
    sh(f"ip link add name vx up type vxlan id 100 remote {CLIENT} dstport 4789; ip address add 10.0.0.2/24 dev vx",
       "server")


def test():
    network()
    if DEVICES:
        make_tunnel()
    points = {} if "--plain" in sys.argv else dict(
        tagger="in:rx:4789", exit=f"out:tx:4789 from {CLIENT} to {SERVER} mac {SERVER_MAC}")
    cluster = Cluster(chain(enters=None, more='carries = "none"' if CONTROL else "", **points))
    if DEVICES:
        seen = Flow(15, RATE, SIZE, burst=BURST, cpus=CPUS[-1:], source="guest", address="10.0.0.2").result()
        sent, got = seen["sent"], seen["got"]
    else:
        receiver = Job("server", receive)
        time.sleep(0.3)
        sent, got = Job("client", send).result(), receiver.result()
    names, counts = (line.split() for line in sh("head -n 2 /proc/net/snmp", "server").splitlines())
    verdicts = cluster.verdicts(wait=2)
    return got != sent, (
        f"{sent - got} of {sent} datagrams were lost (the receiver's ReasmFails: {counts[names.index('ReasmFails')]}); "
        f"verdicts {tally(verdicts)}, findings {findings(verdicts)}, the tagger's warnings {warnings(cluster)}")


main(test)
