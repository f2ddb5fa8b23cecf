"""A packet is altered, and seconds later the page says "Current" and "No tampering ... in the last hour".

`since=1h` gives the incident, but the page holds it against its date again. By default the tagger's clock is two hours
slow from its start, and is put right after the deed. With --outage it is slow only while the verifier is down (N781).
With --earlier the deed is dated right, and the clock is slow for 5 s afterwards: only the overview is wrong then.
Control: the clock is right. Needs libfaketime, Chromium and selenium.
"""
# Fixed: N940

import sys
import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from page import signed_in

SLOW = 0 if CONTROL else -7200
OUTAGE, EARLIER = "--outage" in sys.argv, "--earlier" in sys.argv


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], 0 if OUTAGE or EARLIER else SLOW)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)

    def traffic(act):
        send(lambda n: packet(100, n, act=act * (n == 150)), 300, 1)
        time.sleep(2.5)

    if EARLIER:
        traffic(MODIFY)
    if OUTAGE:
        cluster.kill("verifier-1")
    set_clock(cluster, SLOW)
    time.sleep(2)
    traffic(0 if EARLIER else MODIFY)
    set_clock(cluster, 0)
    time.sleep(2)
    if OUTAGE:
        cluster.start("verifier-1")
    time.sleep(6)
    traffic(0)
    path = "/v1/incidents?type=tampering&since=1h"
    wait_for(lambda: not get(token, path)["freshness"]["behind"], 30, "a current answer")
    assert len(get(token, path)["incidents"]) == 1

    seen = []
    for address, harm in (("", "harmed"), ("chain=web", "altered inside")):
        with signed_in(token, address) as text:
            wait_for(lambda: text("#freshness") == "Current" and text(".advice h2"), 15, "the page's answer")
            time.sleep(1.5)
            seen.append((harm in text(".advice h2"), text(".advice h2")))
    return not all(told for told, _ in seen), f"the API gives 1 incident; the page says {[each for _, each in seen]}"


main(body)
