"""One fragment is lost before the chain, and the chain then gets a new key. The firewall's late error reads `inject`.

With --restart the witness is restarted instead. With --control neither happens. The firewall waits 12 s for a
datagram's rest, to keep this short. Harness: kernel/net.py and routed.py.
"""
# Fixed: N442
# Fixed: N442 --restart

import os
import socket
import sys
import time

from net import CONTROL, Job, main, sh
from routed import MASQUERADE, S6, accused, background, firewall


def send(size):
    socket.socket(socket.AF_INET6, socket.SOCK_DGRAM).sendto(os.urandom(size), (S6, 5300))


def test():
    cluster = firewall(MASQUERADE)
    sh("sysctl -qw net.netfilter.nf_conntrack_frag6_timeout=12", "fw")
    hook = "type filter hook egress device eth0 priority 0"
    sh(f"nft 'table netdev loss {{ chain out {{ {hook}; ip6 nexthdr ipv6-frag @nh,336,13 != 0 drop; }}; }}'", "client")
    traffic = background(18)
    for size in (10, 2000):  # The first finds the neighbours.
        time.sleep(1)
        Job("client", send, size).result()
    time.sleep(2)
    if not CONTROL and "--restart" in sys.argv:
        cluster.nodes["witness"].terminate()
        cluster.nodes["witness"].wait()
        cluster.start("witness")
    elif not CONTROL:
        cluster.run("chain", "rotate-key", "web")
    traffic.result()
    assert int(sh("awk '/Icmp6OutTimeExcds/ { print $2 }' /proc/net/snmp6", "fw")) == 1, "no error was sent"
    return accused(cluster)


main(test)
