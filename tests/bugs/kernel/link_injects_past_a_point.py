"""The last link is a virtual switch in a namespace of its own, and the exit watches the `rx` of the port that it leads
to. The switch adds 50 datagrams, which it sends through an ifb device. The server gets them, so they must be told.
With --bypass the exit is at `tx`, and a switch in user space sends there with PACKET_QDISC_BYPASS.

With --control they are sent plainly.
"""

# Fixed: N963
# Fixed: N963 --bypass

import datetime
import socket
import struct
import sys
import time

from net import CLIENT, CLIENT_MAC, CONTROL, SERVER, SERVER_MAC, Cluster, Job, chain, checksum, findings
from net import main, namespaces, network, sh, sink, skip_unless_ifb_hides_frames, tally, trickle, wire

BYPASS = "--bypass" in sys.argv
SOL_PACKET, PACKET_QDISC_BYPASS = 263, 20


def inject(device):
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind((device, 0))
    line.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, int(BYPASS and not CONTROL))
    hosts = socket.inet_aton(CLIENT) + socket.inet_aton(SERVER)
    for serial in range(50):
        ip = struct.pack("!BBHHHBB", 0x45, 0, 36, serial, 0, 64, 17)
        ip += struct.pack("!H", checksum(ip + hosts) ^ 0xFFFF) + hosts
        udp = struct.pack("!HHHH", 666, 5000, 16, 0) + b"forged%02d" % serial
        line.send(bytes.fromhex((SERVER_MAC + CLIENT_MAC).replace(":", "") + "0800") + ip + udp)
        time.sleep(0.02)


def time_of(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def admits_blindness(verdicts, began, ended):
    """The blocks of that whole time must. A tap's chance trouble at some other time does not tell of the injection."""
    during = [each for each in verdicts if time_of(each["first_time"]) <= ended and time_of(each["last_time"]) >= began]
    return (
        bool(during)
        and all(each.get("contents") == "unknown" for each in during)
        and min(time_of(each["first_time"]) for each in during) <= began + 0.2
        and max(time_of(each["last_time"]) for each in during) >= ended - 0.2
    )


def test():
    if not BYPASS and not CONTROL:
        skip_unless_ifb_hides_frames()
    network()
    namespaces("switch")
    sh("ip link add name host up type bridge mcast_snooping 0; ip link set dev out master host")
    wire("cable", "switch", "ea", "link2")
    wire("port", "switch", "eb", "host")
    sh("ip link add name both up type bridge mcast_snooping 0; ip link add name slow up type ifb", "switch")
    sh("ip link set dev ea master both; ip link set dev eb master both", "switch")
    if not CONTROL:
        rule = "type filter hook egress device eb priority 0; @ll,272,16 666 fwd to slow;"
        sh(f"nft 'table netdev t {{ chain c {{ {rule} }}; }}'", "switch")
    cluster = Cluster(chain(exit="out:tx" if BYPASS else "port:rx"))
    jobs = Job("server", sink), Job("client", trickle, 5)
    time.sleep(1)
    began = time.time()
    Job(*((None, inject, "out") if BYPASS else ("switch", inject, "eb"))).result()
    ended = time.time()
    got, sent = [job.result() for job in jobs]
    forged = sum(each.startswith(b"forged") for each in got)
    assert forged == 50, (forged, len(got), sent)
    verdicts = cluster.verdicts()
    assert verdicts, "no verdicts"
    found = findings(verdicts)
    told = any(each.startswith("inject") for each in found)
    told |= admits_blindness(verdicts, began, ended)
    return not told, f"the server got 50 forged; verdicts {tally(verdicts)}, findings {found}"


main(test)
