"""A chain's key is rotated five times under traffic, or with --restart its tagger is killed and started as often.

Coverage must count every packet that crossed the chain. Control: nothing is done to the chain.
"""
# Fixed: G11
# Fixed: G11 --restart

import socket
import sys
import time

from harness import CONTROL, get, main, packet, send, thread


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    egress, crossed = socket.socket(type=socket.SOCK_DGRAM), []
    egress.bind(("127.0.0.1", 8000))
    thread(lambda: crossed.extend(iter(lambda: egress.recv(2000), b"")))
    time.sleep(3)
    sender = thread(send, lambda n: packet(100, n, port=1024 + n), 100, 14)
    for _ in range(0 if CONTROL else 5):
        time.sleep(2.3)
        if "--restart" in sys.argv:
            cluster.kill("tagger-1")
            cluster.start("tagger-1")
        else:
            cluster.run("chain", "rotate-key", "web", "--tenant", "a")
    sender.join()
    time.sleep(8)
    total = get(token, "/v1/chains")["chains"][0]["total"]
    return not len(crossed) <= total["packets"] <= 1400, f"{len(crossed)} of 1400 packets crossed: {total}"


main(body, gateways=1)
