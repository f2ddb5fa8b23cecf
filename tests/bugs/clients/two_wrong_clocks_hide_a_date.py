"""A packet is altered while the tagger's and the ledgers' clocks are an hour slow. A search of that date misses it.

All clocks have been put right by then. Control: only the tagger's was slow. Needs libfaketime.
"""
# Fixed: U20

import json
import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, main, packet, send, stamp, wait_for
from testbed.reading import fetch

VERDICTS = "/v1/chains/web/verdicts?verdict=tampered"


def current(token, path):
    """The answer, unless it is behind or the gateway is out of touch."""
    status, text = fetch(token, path)
    assert status in (200, 503), text
    return answer if status == 200 and not (answer := json.loads(text))["freshness"]["behind"] else {}


def body(cluster):
    ledgers = [node for node in cluster.nodes if node.startswith("ledger") and not CONTROL]
    restart_on_clock(cluster, ["tagger-1", *ledgers], -3600)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(6)
    since = stamp(time.time() - 1)
    send(lambda n: packet(100, n, act=MODIFY * (n == 300)), 300, 2)
    until = stamp(time.time() + 1)
    wait_for(lambda: current(token, VERDICTS).get("verdicts"), 20, "the verdict")
    send(lambda n: packet(100, 1000 + n), 100, 8)
    set_clock(cluster, 0)
    send(lambda n: packet(100, 2000 + n), 100, 8)
    answer = wait_for(lambda: current(token, f"{VERDICTS}&since={since}&until={until}"), 30, "a current answer")
    return not answer["verdicts"], f"a search of its true date gives {len(answer.pop('verdicts'))} verdicts: {answer}"


main(body, gateways=1)
