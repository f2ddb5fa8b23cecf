"""A guest leaves the fragmenting of long IPv6 datagrams to its host (UFO). They are cut only after a witness.

That must be no finding. With --function the guest is an instance of the function, which may send. With --inject it is
a link's, which must be a finding. With --dead-tagger the tagger is down meanwhile. With --control it sends nothing.
"""

# Fixed: N121
# Fixed: N121 --function
# Fixed: N121 --inject
# Open: N242 --dead-tagger

import fcntl
import os
import socket
import struct
import sys
import time

from net import CLIENT_MAC, CONTROL, SERVER_MAC, Cluster, Job, cable_and_card, chain, checksum, findings, main
from net import network, sh, sink, tally, trickle

DATAGRAMS, SIZE = 200, 4000


def frame():
    """With virtio's header before it."""
    hosts = b"".join(socket.inet_pton(socket.AF_INET6, host) for host in ("2001:db8::1", "2001:db8::2"))
    ip = struct.pack("!IHBB", 6 << 28, 8 + SIZE, 17, 64) + hosts
    udp = struct.pack("!4H", 4000, 5000, 8 + SIZE, checksum(hosts + struct.pack("!HH", 17, 8 + SIZE)))
    offloads = struct.pack("<BBHHHH", 1, 3, 62, 1448, 54, 6)
    return offloads + bytes.fromhex((SERVER_MAC + CLIENT_MAC).replace(":", "") + "86dd") + ip + udp + os.urandom(SIZE)


def test():
    network()
    cable_and_card()
    guest = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(guest, 0x400454CA, struct.pack("16sH", b"guest", 0x5002))  # A tap device, with virtio's headers.
    sh(f"ip link set dev guest master {'link2' if '--function' in sys.argv else 'link1'} up")
    sh(f"bridge fdb replace {SERVER_MAC} dev fw-in master static; bridge link set dev guest learning off flood off")
    if "--function" in sys.argv:
        cluster = Cluster(chain(leaves=["fw-out:rx", "guest:rx"], function="may_send = true"))
    else:
        cluster = Cluster(chain(tagger="in:rx" if "--inject" in sys.argv else ["in:rx", "guest:rx"]))
    if "--dead-tagger" in sys.argv:
        cluster.nodes["tagger"].kill()
    receiver = Job("server", sink)
    honest = Job("client", trickle, 2)
    sent = 0 if CONTROL else DATAGRAMS
    for _ in range(sent):
        os.write(guest, frame())
        time.sleep(0.01)
    honest.result()
    if "--dead-tagger" in sys.argv:
        cluster.start("tagger")
    receiver.result()
    verdicts = cluster.verdicts()
    found = findings(verdicts)
    print(cluster.counts())
    assert cluster.metric("exit", "tap_packets_total") > 1000 + 2 * sent or CONTROL, "the exit saw no fragments"
    stands = found.get("inject at tagger>fw", 0) != sent if "--inject" in sys.argv else bool(found)
    return stands, f"verdicts {tally(verdicts)}, findings {found}"


main(test)
