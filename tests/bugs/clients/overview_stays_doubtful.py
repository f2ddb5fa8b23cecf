"""The overview is opened after a spell of heavy loss that gave over 100 incidents, and is left open.

Once that spell has left the period, it must say what a newly opened page says. The shortest period is
five minutes, so this takes six. Control: the spell gives few incidents.
Needs libfaketime, Chromium and selenium.
"""

import os
import time

from harness import CONTROL, DROP, get, main, packet, send, wait_for
from page import signed_in

CHAINS = 3 if CONTROL else 110
DROPS = "/v1/incidents?type=drop&since=5m&last=1000"


def body(cluster):
    token = cluster.add_tenant("a")
    for n in range(CHAINS):
        cluster.add_chain("a", f"c{n}", 100 + n)
    time.sleep(3)
    send(lambda n: packet(100 + n % CHAINS, n, act=DROP * (n // CHAINS == 5)), 10 * CHAINS, 2)
    wait_for(lambda: len(get(token, DROPS)["incidents"]) >= CHAINS, 20, "the drops")
    time.sleep(3)
    with signed_in(token, "period=5m") as text:
        wait_for(lambda: "harmed" in text("#answer h2"), 15, "the page's answer")
        time.sleep(2)
        wait_for(lambda: time.sleep(1) or not get(token, DROPS)["incidents"], 320, "their ageing")
        time.sleep(10)
        with signed_in(token, "period=5m") as fresh:
            wait_for(lambda: "No tampering on" in fresh("#answer h2"), 15, "a green answer on a new page")
            left, new = text("#answer h2"), fresh("#answer h2")
    return left != new, f"the page that was left open says {left!r}, and a new one {new!r}"


os.environ.setdefault("REPRO_SECONDS", "420")
main(body, gateways=1, ledgers=1, replicas=1)
