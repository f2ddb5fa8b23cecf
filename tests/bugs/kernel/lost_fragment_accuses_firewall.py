"""One IP fragment is lost before the chain. 30 s later the stock firewall's "reassembly time exceeded" reads `inject`.

With --six it is IPv6, and takes 60 s. With --control both fragments arrive. Harness: kernel/net.py and routed.py.
"""

import os
import socket
import sys
import time

from net import CONTROL, Job, main, sh
from routed import MASQUERADE, S6, accused, background, firewall

SIX = "--six" in sys.argv


def send():
    time.sleep(2)
    family, to = (socket.AF_INET6, S6) if SIX else (socket.AF_INET, "198.51.100.1")  # The NAT's outer address.
    socket.socket(family, socket.SOCK_DGRAM).sendto(os.urandom(2000), (to, 5300))


def test():
    cluster = firewall(MASQUERADE + "; table ip own { chain in { type filter hook input priority 0; drop; }; }")
    sender = "client" if SIX else "server"
    later = "ip6 nexthdr ipv6-frag @nh,336,13 != 0" if SIX else "ip frag-off & 0x1fff != 0"
    if not CONTROL:  # As the Internet may, before the tagger.
        hook = "type filter hook egress device eth0 priority 0"
        sh(f"nft 'table netdev loss {{ chain out {{ {hook}; {later} drop; }}; }}'", sender)
    Job(sender, send)
    background(68 if SIX else 36).result()
    return accused(cluster)


main(test)
