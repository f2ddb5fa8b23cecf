"""A firewall passes a chain's traffic, the chain is quiet for 33 s, and it then lets nothing through for 15 s.

There must be a `blackout`. Control: the chain is quiet for 5 s.
"""

# Fixed: N481

import time

from harness import CONTROL, DROP, get, main, packet, read_all, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--may-drop", "fw")
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 5)
    time.sleep(5 if CONTROL else 33)
    send(lambda n: packet(100, 1000 + n, act=DROP), 100, 15)
    time.sleep(5)
    incidents = read_all(token, "/v1/incidents", "incidents")
    latest = get(token, "/v1/chains")["chains"][0]["latest"]
    told = any(each["type"] == "blackout" for each in incidents)
    return not told, f"incidents: {[each['summary'] for each in incidents]}; `latest` has {sorted(latest)}"


main(body)
