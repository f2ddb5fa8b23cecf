"""H404. While merged TCP crosses a veth's `tx` point inside VXLAN, frames that get past the tap are not noticed,
and the chain reads clean.

docs/witness-guide.md, "Frames that get past a tap": on "A veth" the tap notices "A single frame". The exception is
only for a veth "with a shaper or a segmentation offload off, or at `rx` with GRO", and this one has none of those.

Trigger: a TCP connection of 4 Mbit/s runs through the chain, whose last link is VXLAN. That link puts 100 forged
packets past the exit's filter with PACKET_QDISC_BYPASS, and the server takes them all. With --control the
connection writes in small pieces, so nothing is merged. """

# Open: H404
# Needs: cores
# Shows: by timing
import os
import socket
import struct
import time

from harness import (
    CONTROL,
    Cluster,
    Job,
    SERVER,
    chain,
    checksum,
    findings,
    is_told,
    main,
    network,
    paced,
    raw,
    sink,
    tally,
    trickle,
    tunnel_to_server,
    udp_frame,
)


def serve():
    listener = socket.create_server(("", 80))
    line, size = listener.accept()[0], 0
    while data := line.recv(1 << 20):
        size += len(data)
    return size


def upload():
    line = socket.create_connection((SERVER, 80))
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in paced(12, 100):
        line.sendall(os.urandom(500 if CONTROL else 5000))


def forge():
    line = raw("out")
    line.setsockopt(263, 20, 1)  # PACKET_QDISC_BYPASS
    for serial in paced(5, 20):
        datagram = bytes.fromhex("0800000000006400") + udp_frame(serial, port=6666, more=b"forged")
        hosts = socket.inet_aton("10.0.0.1") + socket.inet_aton("10.0.0.2")
        ip = struct.pack("!BBHHHBB", 0x45, 0, 28 + len(datagram), serial, 0, 64, 17)
        ip += struct.pack("!H", checksum(ip + hosts) ^ 0xFFFF) + hosts
        line.send(
            bytes.fromhex("0200000000090200000000080800")
            + ip
            + struct.pack("!HHHH", 4000, 4789, 8 + len(datagram), 0)
            + datagram
        )


def test():
    network()
    cluster = Cluster(chain(**tunnel_to_server()))
    jobs = [Job("server", serve), Job("server", sink), Job("server", sink, 6666, 6)]
    time.sleep(0.3)
    jobs += [Job("client", upload), Job("client", trickle, 14)]
    time.sleep(3)
    Job(None, forge).result()
    forged = len([job.result() for job in jobs][2])
    assert forged == 100, forged
    verdicts = cluster.verdicts(wait=2)
    health = cluster.get("exit", "/healthz").strip()
    return (
        not is_told(verdicts),
        (
            f"the server took {forged} forged packets: expected tap_blind or a finding; got {tally(verdicts)}, "
            f"findings {findings(verdicts)}, /healthz {health!r}"
        ),
    )


main(test)
