"""A guest that gives all its DF packets the IPv4 id 0 (RFC 6864; FreeBSD does) and uses TSO reads as `modify` once a
link cuts its frames.

The taps conclude that each merged frame's segments share that id, but the kernel counts them up. With --control the
guest's ids rise.
"""

# Fixed: F78

import fcntl

import os
import struct
import time

from net import CONTROL, Cluster, chain, checksum, findings, main, network, sh, tally, tcp_frame

FRAMES, EACH, MSS = 1000, 4, 1400


def frame(serial):
    """With virtio's header before it. The first two are single segments."""
    size = MSS * (EACH if serial > 1 else 1)
    whole = bytearray(tcp_frame(4000, serial * EACH * MSS, os.urandom(size), serial * EACH if CONTROL else 0))
    whole[50:52] = struct.pack("!H", checksum(bytes(whole[26:34]) + struct.pack("!HH", 6, 20 + size)))
    return struct.pack("<BBHHHH", 1, size > MSS, 54, MSS * (size > MSS), 34, 16) + whole


def test():
    network()
    guest = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(
        guest, 0x400454CA, struct.pack("16sH", b"guest", 0x5002)
    )  # TUNSETIFF: a tap device, with virtio's headers.
    sh(
        """ip link add name link0 up type bridge mcast_snooping 0; ip link set dev guest master link0 up
        ip link add name cable up master link0 type veth peer name card; ip link set dev card master link1 up
        ethtool -K cable tx off"""
    )
    sh(
        (
            "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; }; add rule ip t in tcp dport"
            " 80 drop'"
        ),
        "server",
    )
    cluster = Cluster(chain(tagger="guest:rx", more='max_delay = "20ms"'))
    for serial in range(FRAMES):
        os.write(guest, frame(serial))
        time.sleep(0.004)
    verdicts = cluster.verdicts(wait=5)
    return bool(findings(verdicts)), f"verdicts {tally(verdicts)}, findings {findings(verdicts)}"


main(test)
