"""Push counts an acknowledged growth as a message, and forgets an acknowledgement after five quiet minutes.

Promise (push.md): an incident comes again "every five minutes while it grows, unless it is acknowledged".
To save the wait, the gateway restarts with its wall clock nearly five minutes on. Both also show in real time.
N2622: it grows by one packet while acknowledged, and then a thousandfold. Control: without that one packet.
N2623, with --quiet: it is still acknowledged when it grows after those minutes. Control: the clock stays.
"""

# Open: N2622
# Open: N2623 --quiet
# Shows: by timing

import os
import sys
import time
from pathlib import Path

from harness import CONTROL, MODIFY, Webhook, get, harm, main, packet, send, wait_for

sys.path.append(str(Path(__file__).resolve().parents[2] / "testbed"))

from clocks import faked  # noqa: E402

QUIET = "--quiet" in sys.argv


def body(cluster):
    token = cluster.tenant_with_traffic()
    hook = Webhook(cluster)
    cluster.push_to(token, hook.url, "pager", "--severity", "critical")
    harm()
    [name] = wait_for(hook.ids, 25, "a first push")
    cluster.must(token, "acknowledge", name)
    time.sleep(3)
    ahead = 0 if QUIET and CONTROL else 300 if QUIET else 275
    cluster.environment = lambda node: os.environ | faked(FAKETIME=f"+{ahead}")
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    cluster.wait_healthy()
    time.sleep(6)
    if QUIET or not CONTROL:
        harm()
    time.sleep(7)
    if not QUIET:
        send(lambda n: packet(1000, n, 1024, MODIFY), 50, 25)
    [incident] = get(token, f"/v1/incidents?id={name}")["incidents"]
    assert ("acknowledged" in incident) == QUIET, incident
    again = hook.ids().count(name) - 1
    return again != int(not QUIET), f"expected {int(not QUIET)} reminders of '{incident['summary']}'; came {again}"


main(body, gateways=1)
