"""V503. A change "whose client hung up ... is never made after a change that you begin later" (operations.md).

A gateway is paused. A client asks it to invite server s1, gives up after a second and hangs up. It asks the other
gateway instead, and gets a token. The first gateway wakes. The fault stands if the abandoned invitation is then saved,
which voids the token that the client was given, so that `join` is refused.

Control: the abandoned request is `rotate-token` of a tenant, which takes the path of other changes. It must not be
made.
"""

# Fixed: V503

import json
import os
import signal
import time

from harness import CONTROL, FRONT, JOINER, fetch, main

OTHER = "127.0.3.2"


def scene(site):
    site.nodes["gateway-2"] = dict(role="gateway", host=OTHER)
    site.boot()
    operator = (site.setup / "operator.token").read_text().strip()
    invitation = "/v1/operator/servers/s1/invite", json.dumps({"host": JOINER})
    path, body = ("/v1/operator/tenants/acme/rotate-token", "") if CONTROL else invitation

    paused = site.children(OTHER)["gateway-2"]
    os.kill(paused, signal.SIGSTOP)
    assert fetch(operator, path, body=body, host=OTHER, timeout=1)[0] == 0
    status, answer = fetch(operator, invitation[0], body=invitation[1], host=FRONT)
    assert status == 200, answer
    os.kill(paused, signal.SIGCONT)
    time.sleep(3)

    made = [entry["action"] for entry in site.lines("audit")]
    joined = site.join_with(json.loads(answer)["token"], JOINER, check=False)
    seen = f"the trail has {made}; `join` exited {joined.returncode}: {joined.said[:150]}"
    return joined.returncode != 0 or len(made) > 1, seen


main(scene)
