"""A firewall passes traffic for 5 s and then lets none of 300 packets through in 3 s. The sender gives up.

There must be a `blackout`, since the feed says that it is current. Control: the sender goes on, and its packets pass.
"""
# Fixed: N891

import time

from harness import CONTROL, DROP, get, main, packet, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--may-drop", "fw")
    time.sleep(3)
    send(lambda n: packet(100, n, act=DROP * (500 <= n < 800)), 100, 12 if CONTROL else 8)
    time.sleep(20)
    feed = get(token, "/v1/incidents")
    assert not feed["freshness"]["behind"]
    latest = get(token, "/v1/chains")["chains"][0]["latest"]
    told = any(each["type"] == "blackout" for each in feed["incidents"])
    return not told, f"20 s later: {[each['summary'] for each in feed['incidents']]}; `latest` has {sorted(latest)}"


main(body)
