"""A gateway that cannot reach a receiver keeps its destination, though the other gateway could serve it.

Promise (CHANGELOG.md): "A destination goes to a gateway that can serve it". push.md: "Each incident arrives at least
once, within 5 s of being saved".
Trigger: the link from the pushing gateway to the receiver is cut. Control: that of the other gateway is.
"""

# Open: N2381
# Shows: by timing

import time

from harness import CONTROL, DROP, MODIFY, Webhook, get, harm, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    hook = Webhook(cluster)
    cluster.push_to(token, hook.url)
    time.sleep(4)
    harm(DROP)
    wait_for(lambda: hook.ids("drop"), 15, "a first push")
    pusher = hook.got[-1][2]
    other = {"gateway-1": "gateway-2", "gateway-2": "gateway-1"}[pusher]
    time.sleep(1)
    cluster.cut(other if CONTROL else pusher, [9443])
    harm(MODIFY)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    end = time.monotonic() + 35
    while not hook.ids("tampering") and time.monotonic() < end:
        time.sleep(0.2)
    came, said = len(hook.ids("tampering")), cluster.must(token, "push", "list").splitlines()[1]
    cluster.kill(pusher)
    wait_for(lambda: hook.ids("tampering"), 15, "proof that the other gateway can serve it")
    return not came, f"expected the tampering within 35 s; it came {came} times; the list said: {said}"


main(body)
