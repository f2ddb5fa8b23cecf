"""A tagger is dead for 40 s, and its chain has no incident, so there is nothing to push.

Control: it is back after 5 s.
"""
# Open: U10
# Shows: by timing

import time

from harness import CONTROL, get, main, packet, read_all, send, wait_for
from testbed.script import wait


def body(cluster):
    def gaps():
        return [each["summary"] for each in get(token, "/v1/incidents")["incidents"] if each["id"] not in earlier]

    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 2)
    wait_for(lambda: sum(v["packets"] for v in read_all(token, "/v1/chains/web/verdicts")) == 200, 20, "the verdicts")
    time.sleep(3)
    earlier = {each["id"] for each in get(token, "/v1/incidents")["incidents"]}
    cluster.kill("tagger-1")
    time.sleep(5)
    if CONTROL:
        cluster.start("tagger-1")
    told = wait(gaps, 35)
    return not told, f"incidents since the tagger died: {told}"


main(body, gateways=1)
