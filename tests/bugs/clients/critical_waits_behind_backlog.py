"""A critical incident does not go ahead of a backlog at a syslog receiver that reads 20 messages a second.

With `--webhook` the receiver is a webhook that takes 20 requests a second and answers the rest with 429.
`--control` lets the receiver take 5,000 a second.
"""

# Open: N2820
# Open: N2820 --webhook

import sys
import time

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from receivers import Syslog, Webhook, add_chains


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 200, 120)
    receiver = (Webhook if "--webhook" in sys.argv else Syslog)(cluster, "a", token, 5000 if CONTROL else 20)
    add_chains(cluster, "a", 900)
    time.sleep(3)
    send(lambda n: packet(1000, 1 << 40, act=MODIFY), 1, 1)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 20, "the incident")
    saved = time.time()
    while time.time() < saved + 25:
        if came := [at for at, incident in receiver.got if incident["type"] == "tampering"]:
            return False, f"the critical incident came {came[0] - saved:.1f} s after it was listed"
        time.sleep(0.2)
    others = {incident["id"] for at, incident in receiver.got if at > saved}
    return True, f"the critical incident had not come after 25 s, while the receiver took {len(others)} slighter ones"


main(body)
