"""A guest leaves the fragmenting of long IPv6 datagrams to its host (UFO). They are cut only after a witness.

That must be no finding. With --function the guest is an instance of the function, which may send. With --inject it is
a link's, which must be a finding. With --control it sends nothing.

Meanwhile the tagger is down (--dead-tagger), or paused with more datagrams than its ring holds (--full-ring), or paused
with its filter removed (--detached). With --drop the last link loses the ordinary packets, which must be a finding.
"""

# Fixed: N121
# Fixed: N121 --function
# Fixed: N121 --inject
# Fixed: N242 --full-ring
# Fixed: N242 --dead-tagger
# Fixed: N242 --dead-tagger --drop
# Fixed: N491 --detached

import fcntl
import os
import signal
import socket
import struct
import sys
import time

from net import CLIENT_MAC, CONTROL, SERVER_MAC, Cluster, Job, cable_and_card, chain, checksum, findings, main
from net import network, sh, sink, tally, trickle

FULL_RING = "--full-ring" in sys.argv
PAUSED = FULL_RING or "--detached" in sys.argv
DATAGRAMS, SIZE, GAP = (600, 33000, 0.003) if FULL_RING else (200, 4000, 0.01)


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
    sh("tc qdisc add dev guest clsact")
    if "--function" in sys.argv:
        cluster = Cluster(chain(leaves=["fw-out:rx", "guest:rx"], function="may_send = true"))
    else:
        cluster = Cluster(chain(tagger="in:rx" if "--inject" in sys.argv else ["in:rx", "guest:rx"]))
    if "--dead-tagger" in sys.argv:
        cluster.nodes["tagger"].kill()
    if PAUSED:
        cluster.nodes["tagger"].send_signal(signal.SIGSTOP)
    if "--detached" in sys.argv:
        sh("tc filter del dev guest ingress")
    if "--drop" in sys.argv:
        sh("tc qdisc add dev cable clsact; ip link add name void up type veth peer name void-end")
        sh("tc filter add dev cable egress protocol ip u32 match u32 0 0 action mirred egress redirect dev void")
    receiver = Job("server", sink)
    honest = Job("client", trickle, 2)
    sent = 0 if CONTROL else DATAGRAMS
    for _ in range(sent):
        os.write(guest, frame())
        time.sleep(GAP)
    ordinary = honest.result()
    if "--dead-tagger" in sys.argv:
        cluster.start("tagger")
    if PAUSED:
        cluster.nodes["tagger"].send_signal(signal.SIGCONT)
    receiver.result()
    verdicts = cluster.verdicts()
    found = findings(verdicts)
    print(cluster.counts())
    lost = ordinary if "--drop" in sys.argv else 0
    assert cluster.metric("exit", "tap_packets_total") > ordinary - lost + 2 * sent or CONTROL, "it saw no fragments"
    if "--inject" in sys.argv:
        stands = found != {"inject at tagger>fw": 3 * sent}  # Each is three fragments.
    elif lost:
        stands = list(found) != ["drop at fw>exit"] or found["drop at fw>exit"] > lost
    else:
        stands = bool(found)
    return stands, f"verdicts {tally(verdicts)}, findings {found}"


main(test)
