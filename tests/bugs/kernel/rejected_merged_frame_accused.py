"""A stock firewall rejects merged IPv6 TCP whose MSS is 1,000. Its ICMP error reads `inject`.

With --control the client does not merge its segments. Harness: kernel/net.py and routed.py.
"""
# Fixed: N381

import os
import socket
import time

from net import CONTROL, Job, main, sh
from routed import S6, accused, background, firewall


def serve():
    with socket.create_server(("", 80), family=socket.AF_INET6):
        time.sleep(9)


def upload():
    time.sleep(2)
    with socket.create_connection((S6, 80)) as line:
        line.send(os.urandom(4000))
        time.sleep(1)


def test():
    cluster = firewall(
        "table inet t { chain f { type filter hook forward priority 0; tcp flags & syn == syn tcp option maxseg size"
        " set 1000; tcp dport 80 meta length > 500 reject; }; }"
    )
    if CONTROL:
        sh("ethtool -K eth0 tso off gso off", "client")
    Job("server", serve), Job("client", upload)
    background(6).result()
    return accused(cluster)


main(test)
