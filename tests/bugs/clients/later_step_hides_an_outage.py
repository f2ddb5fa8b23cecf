"""A packet is altered while the ledger's machine reboots, and the tagger's clock is an hour slow. The ledger's clock is
right, and later steps 15 s forward. A search of the packet's true date then misses it.

With `--control` there is no step. Needs libfaketime.
"""

# Fixed: N3360

import json
import time

from clocks import restart_on_clock, under
from harness import CONTROL, MODIFY, main, packet, send, stamp, wait_for
from testbed.clocks import following, step
from testbed.reading import fetch

VERDICTS = "/v1/chains/web/verdicts?verdict=tampered"


def current(token, path):
    status, text = fetch(token, path)
    return answer if status == 200 and not (answer := json.loads(text))["freshness"]["behind"] else {}


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], -3600)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--wait")
    cluster.background(send, lambda n: packet(100, n), 100, 150)
    time.sleep(20)
    cluster.kill("ledger-1")
    time.sleep(5)
    period = f"&since={stamp(time.time() - 1)}&until={stamp(time.time() + 2)}"
    send(lambda n: packet(100, 1 << 40, act=MODIFY), 1, 1)
    time.sleep(5)
    back = int(time.monotonic()) - 10
    rebooted = ["unshare", "--time", f"--boottime=-{back}", f"--monotonic=-{back}", *cluster.command("ledger-1")]
    under(following(cluster.path("ledger.clock")), lambda: cluster.launch("ledger-1", rebooted))
    wait_for(lambda: current(token, VERDICTS + period).get("verdicts"), 40, "the verdict, by its date")
    step(cluster.path("ledger.clock"), 0 if CONTROL else 15)
    time.sleep(5)
    found = wait_for(lambda: current(token, VERDICTS + period), 30, "a current answer")["verdicts"]
    return not found, f"the search that gave the verdict now gives {len(found)}"


main(body, ledgers=1, replicas=1, gateways=1)
