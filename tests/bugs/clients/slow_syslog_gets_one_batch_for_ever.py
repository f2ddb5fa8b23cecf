"""A syslog receiver that reads 8 messages a second is sent the same 100 again and again, and no later incident.

`--control` lets it read 12 a second.
"""

# Open: N2821

import collections
import time

from harness import CONTROL, MODIFY, main, packet, send
from receivers import Syslog, add_chains
from testbed.script import wait


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 200, 120)
    receiver = Syslog(cluster, "a", token, 12 if CONTROL else 8)
    add_chains(cluster, "a", 120)
    time.sleep(3)
    send(lambda n: packet(1000, 1 << 40, act=MODIFY), 1, 1)

    def has_all():
        types = collections.Counter({incident["id"]: incident["type"] for _, incident in receiver.got}.values())
        return types["tampering"] >= 1 and types["settings_changed"] >= 120

    whole = wait(has_all, 60)
    ids = collections.Counter(incident["id"] for _, incident in receiver.got)
    state = cluster.cli(token, "push", "list")[1].splitlines()[1]
    return not whole, f"{len(ids)} of at least 121 incidents came, up to {max(ids.values())} times each; {state}"


main(body)
