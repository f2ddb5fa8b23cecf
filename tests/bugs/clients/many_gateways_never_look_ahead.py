"""A webhook takes 2 requests a second, and answers the rest with 429. 300 chains are added, and a packet is altered.

There are 14 gateways. With `--control` there is one.
"""

# Fixed: N3230
# Needs: cores

import time

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from receivers import Webhook, add_chains
from testbed.script import wait


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 200, 140)
    receiver = Webhook(cluster, "a", token, 2)
    time.sleep(3)
    add_chains(cluster, "a", 300)
    send(lambda n: packet(1000, 1 << 40, act=MODIFY), 1, 1)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 30, "the incident")
    began = time.time()
    came = wait(lambda: [incident for _, incident in receiver.got if incident["type"] == "tampering"], 60)
    seen = f"after {time.time() - began:.0f} s it had taken {len(receiver.got)} incidents"
    return not came, f"{seen}, and {len(came)} of tampering"


main(body, gateways=1 if CONTROL else 14)
