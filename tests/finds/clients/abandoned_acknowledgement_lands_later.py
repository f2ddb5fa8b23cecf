"""N2342. operations.md: a change "that got a 503, or whose client hung up, may have been made. It is never made after
a change that you begin later".

Trigger: a gateway is paused, so a client gives up on its acknowledgement. It gives another through the second gateway,
which is confirmed. The first gateway then resumes. With --control it is not paused.
"""

# Open: N2342
# Shows: by timing
import contextlib
import http.client
import json
import time

from harness import API, CONTROL, ask, get, harm, main, wait_for


def body(c):
    token = c.tenant_with_traffic()
    harm()

    def incidents():
        return get(token, "/v1/incidents?type=tampering", API[1])["incidents"]

    path = f"/v1/incidents/{wait_for(incidents, 20, 'an incident')[0]['id']}/acknowledgement"
    if not CONTROL:
        c.pause("gateway-1")
    line = http.client.HTTPConnection("127.0.0.1", API[0], timeout=1)
    line.request("PUT", path, json.dumps({"note": "false alarm"}), {"Authorization": f"Bearer {token}"})
    with contextlib.suppress(TimeoutError):
        line.getresponse()
    line.close()
    status, answer = ask(token, "PUT", path, {"note": "a real attack"}, API[1])
    assert status == 200, answer
    c.resume("gateway-1")
    time.sleep(4)
    note = incidents()[0]["acknowledged"]["note"]
    return note != "a real attack", f"expected the later, confirmed note to stand; the incident has '{note}'"


main(body)
