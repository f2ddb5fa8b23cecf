"""R801. At a `tx` point with several send queues, a held frame leaves by another queue than its connection's others.

Promise 1: packets leave the tagger with each connection in order.

A guest's tap device is bridged to an uplink with four send queues and no XPS. Each queue has a long shaper, as a busy
card's rings would be. The guest sends one UDP connection in bursts, from one CPU, and there is no fault.
With --control the chain has `carries = "none"`, so nothing is held. With --one-queue it is held, on an uplink with one
queue. With --xps the queues are chosen by CPU, as many cards' drivers arrange.
"""

import fcntl
import os
import re
import struct
import sys
import time

from harness import (CONTROL, CPUS, MACS, SERVER_MAC, Cluster, Job, chain, findings, main, network, paced, sh,
                     start_sink, tally)
from testbed.frames import ip

TUNSETIFF, TAP = 0x400454CA, 0x1002
QUEUES = 1 if "--one-queue" in sys.argv else 4
PORTS = range(40000, 40006)  # Each connection is alone for a while. One in four hashes to its usual queue anyway.


def frame(port, serial):
    body = struct.pack("!4HI", port, 5000, 1012, 0, serial) + struct.pack("!H", port) + bytes(998)
    return ip(17, body, bytes([192, 0, 2, 1]), bytes([192, 0, 2, 2]), serial, macs=MACS)


def guest(device):
    os.sched_setaffinity(0, CPUS[-1:])
    serial = 0
    for port in PORTS:
        for _ in paced(50, 3):
            for _ in range(30):
                os.write(device, frame(port, serial))
                serial += 1
                time.sleep(0.0001)
        time.sleep(0.1)
    return serial


def test():
    network()
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"vm0", TAP))
    shaper = "tbf rate 16mbit burst 3000 limit 2000000"
    sh(
        f"""ip link add name host up type bridge mcast_snooping 0; ip link set dev vm0 master host up
        ip link add name uplink numtxqueues {QUEUES} numrxqueues {QUEUES} type veth \
          peer name cable numtxqueues {QUEUES} numrxqueues {QUEUES}
        ip link set dev uplink master host up; ip link set dev cable master link1 up
        bridge fdb replace {SERVER_MAC} dev fw-in master static"""
    )
    if QUEUES == 1:
        sh(f"tc qdisc add dev uplink root {shaper}")
    else:
        sh("tc qdisc add dev uplink root handle 1: mq")
        for queue in range(1, QUEUES + 1):
            sh(f"tc qdisc add dev uplink parent 1:{queue} {shaper}")
    if "--xps" in sys.argv:
        mask = f"{1 << CPUS[-1] % 32:08x}" + ",00000000" * (CPUS[-1] // 32)
        sh(f"echo {mask} > /sys/class/net/uplink/queues/tx-0/xps_cpus")
    cluster = Cluster(chain(tagger="uplink:tx", more='carries = "none"' if CONTROL else ""))
    sink = start_sink()
    sent = Job(None, guest, device).result()
    got, highest, overtaken = sink.result(), {}, 0
    for serial, port in (struct.unpack_from("!IH", each) for each in got):
        overtaken += serial < highest.get(port, -1)
        highest[port] = max(serial, highest.get(port, -1))
    held = cluster.metric("tagger", "tap_delayed_total")
    assert CONTROL or held > 0, "nothing was held"
    by_queue = re.findall(r"qdisc tbf.*\n Sent \d+ bytes (\d+) pkt", sh("tc -s qdisc show dev uplink"))
    healthy, verdicts = cluster.healthy(), cluster.verdicts(wait=1)
    return overtaken > 0 or len(got) != sent, (
        f"{overtaken} of {sent} datagrams were overtaken, {sent - len(got)} lost, {held} held; by queue {by_queue}; "
        f"healthy: {healthy}; verdicts {tally(verdicts)}; findings {findings(verdicts)}")


main(test)
