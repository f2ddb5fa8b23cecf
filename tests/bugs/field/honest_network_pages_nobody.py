"""What tenants send across Linux's own router and bridges raises no critical incident, whatever restarts meanwhile.

The chain has a way back, and a routed link with a narrow MTU. Both ends send traceroutes, scans, full-sized packets,
multicast, broadcasts, and packets for the link's router and for hosts that are not there. Every 5 s a tap or the
verifier is killed and started again, or the chain gets a new key. It lasts 40 s, or `--seconds N`.
With `--forge`, the link then adds errors that answer no lost packet, and each must be told.
With `--record`, they also send packets that record their route, which shows V907.
"""

import contextlib
import os
import socket
import struct
import sys
import time

from harness import CLIENT, FAR, SERVER, WITH_BACK, Job, add_routed_link, cli, cluster, mac, main, network, nodes
from harness import observe, send_frames, sh, sink
from testbed.frames import ip, udp
from testbed.script import paced
from testbed.traffic import checksum

SECONDS = int(sys.argv[sys.argv.index("--seconds") + 1]) if "--seconds" in sys.argv else 40
FORGED = 10 * ("--forge" in sys.argv)
IP_MTU_DISCOVER, PROBE = 10, 3


def send(to, port, size=20, **options):
    with socket.socket(type=socket.SOCK_DGRAM) as line, contextlib.suppress(OSError):
        line.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        line.setsockopt(socket.SOL_IP, IP_MTU_DISCOVER, PROBE)
        for name, value in options.items():
            line.setsockopt(socket.SOL_IP, getattr(socket, name), value)
        line.sendto(os.urandom(size), (to, port))


def knock(to, port):
    with socket.socket() as line:
        line.setblocking(False)
        line.connect_ex((to, port))


def ping(to, serial):
    with socket.socket(type=socket.SOCK_RAW, proto=1) as line:
        rest = struct.pack("!2H", 1, serial % 65536) + os.urandom(20)
        line.sendto(b"\x08\0" + checksum(b"\x08\0\0\0" + rest) + rest, (to, 0))


def tenant(peer, router, nobody, subnet):
    for n in paced(20, SECONDS):
        for _ in range(10):
            send(peer, 5000)
        send(peer, 33434 + n % 999, IP_TTL=1 + n % 3)
        send(peer, 5000, 1472)
        if "--record" in sys.argv:
            send(peer, 5000, IP_OPTIONS=bytes([7, 15, 4]) + bytes(13))
        for to in (peer, router, nobody):
            send(to, 20000 + n % 999)
            knock(to, 20000 + n % 999)
            ping(to, n)
        for group in ("239.1.1.1", "224.0.0.251", "255.255.255.255", subnet):
            send(group, 1900)


def forgery(n):
    ends = dict(src=socket.inet_aton(SERVER), dst=socket.inet_aton(CLIENT))
    rest = struct.pack("!2H", 0, 576) + udp(9000 + n, bytes(20), **ends)[14:42]
    body = b"\x03\x04" + checksum(b"\x03\x04\0\0" + rest) + rest
    return ip(1, body, socket.inet_aton(FAR), ends["src"], macs=mac("server") + mac("02:00:00:00:00:99"))


def check():
    network("router")
    add_routed_link()
    sh("ip link set dev b mtu 1400; sysctl -qw net.ipv4.icmp_ratelimit=0", "rt")
    cluster(WITH_BACK, 'may_drop = true\nallow = ["reject", "link_talk"]\nmay_send = true',
            'max_delay = "20ms"\nexit_routed = true')
    jobs = [Job(end, sink, quiet=3) for end in ("client", "server")]
    jobs.append(Job("client", tenant, SERVER, FAR, "198.51.100.77", "192.0.2.255"))
    jobs.append(Job("server", tenant, CLIENT, FAR, "203.0.113.77", "198.51.100.255"))
    for n in paced(1 / 5, SECONDS - 4):
        node = (None, "verifier", "witness", "tagger", "verifier", "exit")[n % 6]
        if node:
            nodes.kill(node)
            nodes.start(node)
        else:
            assert cli("chain", "rotate-key", "web", "--tenant", "acme").returncode == 0
    [job.result() for job in jobs]
    honest = observe(10)
    if honest.is_critical or not FORGED:
        told = [each for each in honest.each if each["kind"] != "drop" and not each.get("switched")]
        return honest.is_critical, f"expected no critical incident; {honest}; {told[:3]}"
    send_frames(map(forgery, range(FORGED)), device="out")
    time.sleep(6)
    told = sum(each["packets"] for each in observe().each if each["kind"] == "inject" and not each.get("switched"))
    return told != FORGED, f"{told} of {FORGED} forged errors were told; before them: {honest}"


main(check)
