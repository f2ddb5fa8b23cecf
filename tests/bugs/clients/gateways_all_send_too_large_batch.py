"""A syslog receiver reads 8 messages a second. 120 chains are added, and then a packet is altered.

There are three gateways. With `--control` there are two.
"""

# Fixed: N3224

import time

from harness import CONTROL, MODIFY, main, packet, send
from receivers import Syslog, add_chains
from testbed.script import wait


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 200, 140)
    receiver = Syslog(cluster, "a", token, 8)
    time.sleep(3)
    add_chains(cluster, "a", 120)
    send(lambda n: packet(1000, 1 << 40, act=MODIFY), 1, 1)
    began = time.time()
    came = wait(lambda: [incident for _, incident in receiver.got if incident["type"] == "tampering"], 100)
    different = len({incident["id"] for _, incident in receiver.got})
    seen = f"after {time.time() - began:.0f} s it had read {len(receiver.got)} messages of {different} incidents"
    return not came, f"{seen}, and {len(came)} of tampering"


main(body, gateways=2 if CONTROL else 3)
