"""A stock Linux router with every permission writes its address into a datagram's "record route" option, as it must.
It must not be accused.

With --control the option is as long, and only padding. Harness: kernel/net.py and routed.py.
"""
# Fixed: N557

import os
import socket
import time

from net import CONTROL, Job, main
from routed import S4, accused, background, firewall


def send():
    with socket.socket(type=socket.SOCK_DGRAM) as line:
        line.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, b"\1" * 40 if CONTROL else b"\x07\x27\x04" + bytes(37))
        for _ in range(5):
            line.sendto(os.urandom(20), (S4, 5000))
            time.sleep(0.2)


def test():
    cluster = firewall("table inet t { }")
    others = background(8)
    time.sleep(4.5)
    Job("client", send).result()
    others.result()
    return accused(cluster)


main(test)
