"""A quick syslog receiver takes 2.5 s to accept each connection. 300 chains are added, and then a packet is altered.

With `--webhook` it is a webhook. With `--control` it takes 0.3 s.
"""

# Fixed: N3020

import socket
import sys
import time

from harness import CONTROL, MODIFY, main, packet, send
from receivers import Syslog, Webhook, add_chains


def accept_slowly(server, accept=socket.socket.accept):
    accepted = accept(server)
    time.sleep(0.3 if CONTROL else 2.5)
    return accepted


def body(cluster):
    socket.socket.accept = accept_slowly
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 200, 120)
    receiver = (Webhook if "--webhook" in sys.argv else Syslog)(cluster, "a", token, 5000)
    add_chains(cluster, "a", 300)
    send(lambda n: packet(1000, 1 << 40, act=MODIFY), 1, 1)

    def count():
        return len({incident["id"] for _, incident in receiver.got if incident["type"] == "settings_changed"})

    began = time.time()
    while count() < 300 and time.time() < began + 45:
        time.sleep(0.5)
    return count() < 300, f"{count()} of the chains' 300 incidents had come after {time.time() - began:.0f} s"


main(body)
