"""N8085: for 30 s after an outage and a move, a link's injections read as drops, and no incident is critical.

A chain of 12,000 packets/s. Its first link is dead for 12 s, and then well again. Four seconds later the operator
drains the verifier, and 8 s after that the link injects 40 packets of a connection that the chain has never carried.
The control leaves the verifier alone.
"""

import json
import socket
import struct
import time

from harness import CONTROL, Chain, Cluster, main
from testbed import frames


def test():
    chain = Chain("web", 12000, flows=50, first="loss=1,from=1,until=13")
    cluster = Cluster([chain], verifiers=2, ledgers=1)

    def meanwhile():
        time.sleep(17)
        if not CONTROL:
            cluster.execute("node", "drain", max(cluster.verifiers, key=cluster.cpu), "--data-dir", "data")
        time.sleep(8)
        line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        line.bind(("web-fi", 0))
        for serial in range(40):
            line.send(frames.ip(17, struct.pack("!4HQ14x", 666, 22, 30, 0, serial), ident=serial))
            time.sleep(0.05)

    costs = cluster.carry(30, meanwhile)
    assert costs["unlogged"] == 0 and costs["complete"], costs
    incidents = map(json.loads, cluster.execute("incidents", "--json", "--data-dir", "data").stdout.splitlines())
    critical = [each["type"] for each in incidents if each["severity"] == "critical"]
    seen = chain.summary()
    return not critical, f"found {seen['found']}, sequels {seen['sequels']}; critical incidents: {critical}"


main(test)
