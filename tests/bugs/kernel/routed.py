"""An addition to kernel/net.py: `fw` is a stock Linux router with nftables, and the chain holds both directions."""

import os
import socket
import time

from net import Cluster, Job, chain, namespaces, sh, start_sink, suspicions, tally, wire

C4, S4, C6, S6 = "192.0.2.2", "198.51.100.2", "fd01::2", "fd02::2"
MASQUERADE = "table inet nat { chain post { type nat hook postrouting priority 100; oifname eb masquerade; }; }"


def firewall(rules):
    """Builds the network, and starts a cluster. The function has every permission but `may_send`."""
    namespaces("client", "fw", "server")
    macs = [f"02:00:00:00:00:0{n}" for n in range(5)]
    for ns in ("client", "fw", "server"):
        sh("sysctl -qw net.ipv6.conf.default.{disable_ipv6,accept_dad,router_solicitations}=0", ns)
    for ns, side, n, four, six in (("client", "ea", 1, "192.0.2", "fd01"), ("server", "eb", 3, "198.51.100", "fd02")):
        sh(f"ip link add name link{n} up type bridge mcast_snooping 0")
        wire("to-" + ns, ns, "eth0", f"link{n}", macs[n])
        wire("to-" + side, "fw", side, f"link{n}", macs[n + 1])
        for host, device, own in ((ns, "eth0", 2), ("fw", side, 1)):
            sh(f"ip address add {four}.{own}/24 dev {device}; ip address add {six}::{own}/64 dev {device} nodad", host)
        sh(f"ip route add default via {four}.1; ip route add default via {six}::1", ns)
    sh(f"sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1; nft '{rules}'", "fw")
    return Cluster(
        chain(
            tagger=["to-client:rx", "to-server:rx"],
            enters=[f"to-ea:tx mac {macs[2]}", f"to-eb:tx mac {macs[4]}"],
            leaves=["to-ea:rx", "to-eb:rx"],
            exit=[f"to-client:tx mac {macs[1]}", f"to-server:tx mac {macs[3]}"],
            function='may_drop = true\nallow = ["nat", "normalize", "reject"]',
        )
    )


def background(seconds):
    """Starts honest datagrams from the client, which the server takes."""

    def send():
        time.sleep(0.5)
        line = socket.socket(type=socket.SOCK_DGRAM)
        for _ in range(200 * seconds):
            line.sendto(os.urandom(20), (S4, 5000))
            time.sleep(0.005)

    # The port stays open however slow the sender is, or the server would answer with errors.
    if not sh("ss -Hlun sport = :5000", "server"):
        start_sink(silence=None)
    return Job("client", send)


def outwait_old_packets():
    """For a chain's first 33 s, of which Cluster() waits 4, the firewall may let out packets from before it."""
    time.sleep(30)


def accused(cluster, charges=suspicions):
    verdicts = cluster.verdicts()
    assert verdicts, "no verdicts"
    return bool(charges(verdicts)), f"verdicts {tally(verdicts)}; findings {charges(verdicts)}"
