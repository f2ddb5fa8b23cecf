"""A job sends 100 packets in one second, every 33 s. After the first burst, the firewall lets none of two through.

That is 200 packets in 34 s, so there must be a `blackout`. Control: the job runs every 25 s.
"""

# Fixed: N892

import time

from harness import CONTROL, DROP, get, main, packet, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--may-drop", "fw")
    time.sleep(3)
    for burst in range(3):
        send(lambda n: packet(100, 100 * burst + n, act=DROP * (burst > 0)), 100, 1)
        time.sleep(12 if burst == 2 else 24 if CONTROL else 32)
    feed = get(token, "/v1/incidents")
    assert not feed["freshness"]["behind"]
    latest = get(token, "/v1/chains")["chains"][0]["latest"]
    told = any(each["type"] == "blackout" for each in feed["incidents"])
    return not told, f"incidents: {[each['summary'] for each in feed['incidents']]}; `latest` has {sorted(latest)}"


main(body)
