"""`incidents --follow --last 0` begins in an outage of the ledger, on a gateway whose clock is ten minutes fast.

A packet is altered. The gateway dies, and the follower goes on at the other, once the ledger is back. It never prints
the incident, and says "current". With --step it keeps its gateway, whose clock is put right. Either way the gateway is
paused while the ledger starts, so that the backlog is saved before the first read. Control: the clock is right.
Needs libfaketime.
"""

# Fixed: N941

import json
import sys
import time

from clocks import restart_on_clock, set_clock
from harness import API, CONTROL, MODIFY, lines_of, main, packet, read_all, send, wait_for

STEP = "--step" in sys.argv


def body(cluster):
    restart_on_clock(cluster, ["gateway-1"], 0 if CONTROL else 600)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)
    ledgers = [node for node in cluster.nodes if node.startswith("ledger")]
    for node in ledgers:
        cluster.kill(node)
    time.sleep(1)
    pager = cluster.spawn(token, "incidents", "--follow", "--json", "--last", 0, ports=API[:1] if STEP else API)
    out, err = lines_of(pager.stdout), lines_of(pager.stderr)
    time.sleep(6)
    send(lambda n: packet(100, n, act=MODIFY * (n == 150)), 300, 2)
    set_clock(cluster, 0) if STEP else cluster.kill("gateway-1")
    time.sleep(3)
    gateway = "gateway-1" if STEP else "gateway-2"
    cluster.pause(gateway)
    for node in ledgers:
        cluster.start(node)
    time.sleep(6)
    cluster.resume(gateway)
    wait_for(lambda: err[-1][1].startswith("current"), 20, "a current follower")
    time.sleep(2)
    assert len(read_all(token, "/v1/incidents?type=tampering", "incidents", API[1])) == 1
    printed = [json.loads(line)["type"] for _, line in out]
    return "tampering" not in printed, f"it printed {printed}, and says {err[-1][1]!r}"


main(body)
