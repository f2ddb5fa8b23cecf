"""The overview of the last 5 minutes is open, and shows an altered packet. The exit goes down, so the tenant is behind.
Then 6 minutes pass, so set REPRO_SECONDS=500.

The page must stop saying that the chain was harmed in the last 5 minutes. Control: the exit stays up.
Needs Chromium and selenium.
"""

import time

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from page import signed_in


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n, act=MODIFY * (n == 150)), 100, 2)
    with signed_in(token, "period=5m") as text:
        wait_for(lambda: "harmed" in text("#answer h2"), 15, "the finding")
        time.sleep(3)
        if not CONTROL:
            cluster.kill("exit-1")
        time.sleep(3)
        time.sleep(330)
        assert not get(token, "/v1/incidents?type=tampering&since=5m")["incidents"]
        return "harmed" in text("#answer h2"), f"the page says {text('#answer')!r}"


main(body, gateways=1)
