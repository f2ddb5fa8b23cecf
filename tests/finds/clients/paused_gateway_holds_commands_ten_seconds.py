"""`acknowledge`, `audit`, `key` and `push` wait 10 s for a paused gateway before they try the next.

Promise (api.md, Commands): "A gateway that says nothing for 3 s is passed over for the next."
Trigger: the first gateway is paused. Control: the second is.
"""

# Open: N2633
# Shows: by timing

import time

from harness import CONTROL, get, harm, main, wait_for


def body(cluster):
    token, took = cluster.tenant_with_traffic(), {}
    harm()
    found = wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    cluster.pause("gateway-2" if CONTROL else "gateway-1")
    for words in ["chains"], ["acknowledge", found[0]["id"]], ["key", "list"]:
        start = time.monotonic()
        cluster.must(token, *words)
        took[words[0]] = round(time.monotonic() - start, 1)
    return max(took.values()) > 8, f"expected about 3 s at most; they took {took}"


main(body)
