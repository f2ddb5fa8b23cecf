"""On a quiet chain the firewall blocks 24 probes in 3 s, or with --apart 12 and then 12 more after 31 s. Another 31 s
later real traffic comes, and it lets none of 500 packets through.

A `blackout` must reach into those 5 s. Control: there are no probes.
"""
# Fixed: N1032

import sys
import time

from harness import CONTROL, DROP, get, main, packet, send, stamp


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--may-drop", "fw")
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 1)
    time.sleep(2)
    for first, pause in ((2000, 31 if "--apart" in sys.argv else 3), (3000, 31)):
        if not CONTROL:
            send(lambda n: packet(100, first + n, port=first + n, act=DROP), 48, 0.25)
        time.sleep(pause)
    since = stamp(time.time())
    send(lambda n: packet(100, 5000 + n, act=DROP), 100, 5)
    time.sleep(9)
    page = get(token, f"/v1/incidents?type=blackout&since={since}")
    assert not page["freshness"]["behind"]
    ever = [each["summary"] for each in get(token, "/v1/incidents?type=blackout")["incidents"]]
    return not page["incidents"], f"blackouts of that time: {len(page['incidents'])}; of all time: {ever}"


main(body, gateways=1)
