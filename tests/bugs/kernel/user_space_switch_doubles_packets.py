"""The tagger's point is a port of a switch in user space, which reads it through a packet socket. Each datagram must
arrive once, `status` must say that nothing is held, and another chain of the same taps must carry the MACs.

With --control the port is a Linux bridge's.
"""

# Fixed: G4

import socket
import time

import net

SECONDS = 8


def switch():
    port, onward = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0) for _ in range(2))
    port.setsockopt(socket.SOL_SOCKET, 33, 16 << 20)  # SO_RCVBUFFORCE
    port.bind(("in", 3))  # ETH_P_ALL
    onward.bind(("link1", 0))
    while True:
        onward.send(port.recv(2048))


def call():
    line, begin = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
    for serial in range(400 * (SECONDS + 2)):
        time.sleep(max(0, begin + serial / 400 - time.monotonic()))
        line.sendto(b"%d" % serial, ("10.9.0.2", 5000))


def test():
    net.network()
    net.namespaces("caller")
    net.sh("ip link add name link3 up type bridge mcast_snooping 0")
    net.wire("caller", "caller", "eth0", "link3")
    net.sh("ip link add name callee up master link3 type veth peer name nobody; ip link set dev nobody up")
    net.sh("ip address add 10.9.0.1/24 dev eth0; ip neighbour add 10.9.0.2 lladdr 02:00:00:00:00:12 dev eth0", "caller")
    net.sh("ethtool -K eth0 tx off", "client")
    if not net.CONTROL:
        net.sh("ip link set dev in nomaster")
        net.Job(None, switch)
    cluster = net.Cluster(net.chain() + net.chain("caller:rx", None, None, "callee:tx", name="voice", vni=101))
    jobs = net.start_sink(), net.Job("client", net.trickle, SECONDS), net.Job("caller", call)
    got, sent, _ = [job.result() for job in jobs]
    deadline = time.time() + 15
    while not (told := net.CONTROL or "user space" in cluster.run("status").stdout) and time.time() < deadline:
        time.sleep(0.5)
    verdicts = cluster.verdicts(wait=1)
    found, tally = net.findings(verdicts), net.tally(verdicts)
    stands = len(got) != sent or not told or bool(found) or "clean" not in tally
    return stands, f"{len(got)} arrived of {sent}; status tells: {told}; verdicts {tally}, findings {found}"


net.main(test)
