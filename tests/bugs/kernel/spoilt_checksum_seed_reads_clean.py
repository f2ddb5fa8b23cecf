"""The last link spoils the checksum field of a tenant's merged frames (UDP_SEGMENT). The exit's interface cuts them up
and finishes each checksum from that seed, so the server discards every datagram. Their blocks are clean (B5, V4).

With --control the same datagrams are sent one by one, and the same act is a `modify`.
"""

# Fixed: F69

import socket
import struct
import time

from net import CONTROL, Cluster, Job, SERVER, chain, findings, main, network, sh, sink, tally, trickle

TRAINS, EACH = 300, 3


def send():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.connect((SERVER, 443))
    if not CONTROL:
        line.setsockopt(socket.SOL_UDP, 103, 1000)  # UDP_SEGMENT
    for serial in range(TRAINS):
        datagrams = [struct.pack("!II", serial, index) * 125 for index in range(EACH)]
        for message in datagrams if CONTROL else [b"".join(datagrams)]:
            line.send(message)
        time.sleep(0.02)
    return TRAINS * EACH


def test():
    network()
    sh("ethtool -K out tx off")  # As on a cable.
    cluster = Cluster(chain(more='max_delay = "20ms"'))
    sh(
        """nft 'add table bridge t; add chain bridge t f { type filter hook forward priority 0; }
        add rule bridge t f oif out udp dport 443 @th,48,16 set 0xdead'"""
    )
    jobs = [Job("server", sink, 443), Job("server", sink)]
    time.sleep(0.3)
    jobs += [Job("client", send), Job("client", trickle, 9)]
    got, _, sent, _ = [job.result() for job in jobs]
    verdicts = cluster.verdicts(wait=2)
    refused = sh("nstat -az UdpInCsumErrors", "server").split()[2]
    own = [verdict for verdict in verdicts if verdict.get("dest_port") == 443]
    assert len(got) < sent, "the link harmed nothing"
    return (
        "clean" in tally(own),
        (
            f"{len(got)} of {sent} datagrams to port 443 arrived, and the server counts {refused} UdpInCsumErrors; "
            f"that flow's verdicts {tally(own)}; all {tally(verdicts)}, findings {findings(verdicts)}"
        ),
    )


main(test)
