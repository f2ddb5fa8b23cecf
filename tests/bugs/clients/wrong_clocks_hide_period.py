"""A packet is altered, and wrong clocks hide that from `since=5m&until=2s`, while the answer says "current".

By default the tagger's clock is an hour slow, and only while the verifier is down. With --fast it is an hour fast then.
With --put-right it is an hour fast from the start, and is put right afterwards, with no outage.
With --removed the chain is removed, and the ledgers and gateways restart an hour fast, or slow with --slow too.
Control: all clocks are right. Needs libfaketime.
"""

# Fixed: N781
# Fixed: N782 --put-right
# Fixed: N783 --removed

import sys
import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, get, main, packet, read_all, request, send, wait_for

HOUR = 0 if CONTROL else 3600
VERDICTS = "/v1/chains/web/verdicts?verdict=tampered"


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], HOUR * ("--put-right" in sys.argv))
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)

    def tamper():
        send(lambda n: packet(100, n, act=MODIFY * (n == 300)), 300, 2)
        time.sleep(2.5)

    if "--put-right" in sys.argv:
        tamper()
        set_clock(cluster, 0)
        time.sleep(9)
    elif "--removed" in sys.argv:
        tamper()
        cluster.run("chain", "remove", "web", "--tenant", "a")
        time.sleep(5)
        nodes = [node for node in cluster.nodes if node.startswith(("ledger", "gateway"))]
        restart_on_clock(cluster, nodes, -HOUR if "--slow" in sys.argv else HOUR)
    else:
        cluster.kill("verifier-1")
        set_clock(cluster, HOUR if "--fast" in sys.argv else -HOUR)
        time.sleep(2)
        tamper()
        set_clock(cluster, 0)
        time.sleep(2)
        cluster.start("verifier-1")
    wait_for(lambda: not get(token, VERDICTS)["freshness"]["behind"], 30, "a current answer")
    time.sleep(3)
    assert len(read_all(token, VERDICTS)) == 1, read_all(token, "/v1/chains/web/verdicts")

    period = "since=5m&until=2s"
    found = {
        "verdicts": len(read_all(token, f"{VERDICTS}&{period}")),
        "incidents": len(read_all(token, f"/v1/incidents?type=tampering&{period}", "incidents")),
        "last incidents": len(get(token, f"/v1/incidents?type=tampering&last=5&{period}")["incidents"]),
        "exported": request(token, f"/v1/chains/web/export?{period}").read().count(b'"verdict":"tampered"'),
    }
    return set(found.values()) != {1}, f"{period} gives {found}"


main(body)
