"""A chain's view is open, and shows an altered packet. The tagger's clock, which was two hours slow, is put right.

`since=1h` still gives the incident, so the view must go on showing it. Control: the clock stays slow.
Needs libfaketime, Chromium and selenium.
"""
# Fixed: N1036

import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from page import signed_in


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], -7200)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)
    cluster.background(send, lambda n: packet(100, n, act=MODIFY * (n == 150)), 100, 60)
    with signed_in(token, "chain=web") as text:
        wait_for(lambda: "altered inside" in text("#answer"), 15, "the finding")
        set_clock(cluster, -7200 if CONTROL else 0)
        time.sleep(15)
        assert len(get(token, "/v1/incidents?type=tampering&since=1h")["incidents"]) == 1
        return "altered inside" not in text("#answer"), f"the page says {text('#freshness')!r}, {text('#answer h2')!r}"


main(body, gateways=1)
