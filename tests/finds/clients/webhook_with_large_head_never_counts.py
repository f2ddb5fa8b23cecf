"""A webhook whose 200 has over 8 KB of headers gets its first incident for ever, and never a later one.

Promise (push.md): "Each incident arrives at least once"; a webhook "must answer with a 2xx status within 10 s".
Trigger: its answer has a Content-Security-Policy of 9,000 bytes. Control: one of 900.
"""

# Open: N2624
# Shows: by timing

import time

from harness import CONTROL, DROP, MODIFY, Webhook, get, harm, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    hook = Webhook(cluster)
    policy = b"https://a.test " * (60 if CONTROL else 600)
    hook.answer = lambda _: b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nContent-Security-Policy: %s\r\n\r\n" % policy
    cluster.push_to(token, hook.url)
    harm(DROP)
    wait_for(hook.ids, 25, "a first push")
    time.sleep(2)
    harm(MODIFY)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    time.sleep(12)
    said = cluster.must(token, "push", "list").splitlines()[1]
    return not hook.ids("tampering"), f"expected the tampering within 12 s; came {hook.ids()}; the list said: {said}"


main(body)
