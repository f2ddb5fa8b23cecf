"""N8066. Frames that are held as their port leaves its bridge, or stops forwarding, still read `drop at tagger>fw`.

Promise 4: ChainWitness's own losses never read as tampering. V303's entry says that the accusation is mended.

A guest on a tap device sends 5,000 datagrams a second. Forty times, just after a write whose frame is held, its port is
taken off the bridge, as by `ip link set guest nomaster`. With --state it is disabled instead, as by `bridge link set
dev guest state 0` or spanning tree. With --control the chain has `carries = "none"`.
"""

import fcntl
import os
import socket
import struct
import sys
import time

from harness import CONTROL, CPUS, Cluster, Job, chain, enter, findings, listen, main, network, paced, sh, udp_frame

TUNSETIFF, TAP_WITHOUT_HEADER = 0x400454CA, 0x1002
RTM_SETLINK, REQUEST_AND_ACK, IFLA_MASTER, NESTED_PROTINFO, BRPORT_STATE, AF_BRIDGE = 19, 5, 10, 0x800C, 1, 7
RATE = 5000


def attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def guest():
    """Returns how many datagrams it sent, and how many came."""
    os.sched_setaffinity(0, CPUS[-1:])
    device, sent, got = os.open("/dev/net/tun", os.O_RDWR), 0, set()
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"guest", TAP_WITHOUT_HEADER))
    netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
    port, bridge = socket.if_nametoindex("guest"), socket.if_nametoindex("link1")
    enter("server")
    sink = listen(("", 5000), 256)
    sink.setblocking(False)

    def plug(is_in):
        if "--state" in sys.argv:
            family, change = AF_BRIDGE, attribute(NESTED_PROTINFO, attribute(BRPORT_STATE, bytes([3 * is_in])))
        else:
            family, change = 0, attribute(IFLA_MASTER, struct.pack("I", bridge * is_in))
        body = struct.pack("BxHiII", family, 0, port, 0, 0) + change
        netlink.send(struct.pack("IHHII", 16 + len(body), RTM_SETLINK, REQUEST_AND_ACK, 1, 0) + body)
        assert netlink.recv(4096)[16:20] == bytes(4)

    def receive():
        try:
            while True:
                got.add(sink.recv(2000))
        except BlockingIOError:
            pass

    for _ in range(40):
        while open("/sys/class/net/guest/brport/state").read() != "3\n":
            time.sleep(0.005)
        time.sleep(0.02)
        missing = sent - len(got)
        for turn in paced(RATE, 1):
            os.write(device, udp_frame(sent % 65536))
            sent += 1
            receive()
            if turn > 0.3 * RATE and sent - len(got) > missing:
                break
        plug(False)
        time.sleep(0.02)
        receive()
        plug(True)
    time.sleep(1)
    receive()
    return sent, len(got)


def test():
    network()
    sh("ip link del in; ip tuntap add dev guest mode tap; ip link set dev guest master link1 up")
    cluster = Cluster(chain("guest:rx", more='carries = "none"' if CONTROL else ""))
    sent, got = Job(None, guest).result()
    found = findings(cluster.verdicts(wait=4))
    return bool(found), f"{sent - got} of {sent} datagrams were lost; findings {found}"


main(test)
