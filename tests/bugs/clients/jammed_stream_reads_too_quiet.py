"""A function jams a steady stream of 30 packets/s by up to 10 ms, and many of its blocks read `too_few_carriers`.

The page explains that as "Too quiet to confirm", and advises doing nothing. Control: nothing jams.
"""
# Fixed: H1212

import random
import time

from harness import CONTROL, FUNCTION, WITNESS_RETURN, main, packet, read_all, send, wait_for
from testbed.traffic import listen


def jam():
    line, chance = listen(("127.0.0.1", FUNCTION)), random.Random(1)
    while True:
        data = line.recv(65536)
        time.sleep(0 if CONTROL else chance.uniform(0, 0.01))
        line.sendto(data, ("127.0.0.1", WITNESS_RETURN))


def body(cluster):
    def verdicts():
        return read_all(token, "/v1/chains/web/verdicts")

    honest = cluster.others.pop()
    honest.kill()
    honest.join()
    cluster.background(jam)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n), 30, 40)
    wait_for(lambda: sum(each["packets"] for each in verdicts()) == 1200, 20, "the verdicts")
    quiet = sum(each["packets"] for each in verdicts() if each.get("reason") == "too_few_carriers")
    return quiet > 300, f"{quiet} of 1,200 packets are called too quiet"


main(body, gateways=1)
