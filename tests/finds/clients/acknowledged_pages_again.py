"""H708. An acknowledged incident that still grows is pushed again each time its destination changes gateway.

Promise (push.md): an incident "comes again when its severity rises, and every five minutes while it grows, unless
it is acknowledged", and a gateway that takes over "may repeat what was sent in the last few seconds". Trigger: the
pushing gateway is restarted, 20 s after the incident was pushed and acknowledged. Control: no restart. """

# Open: H708
# Shows: by timing
import time

from harness import CONTROL, MODIFY, Webhook, main, packet, send, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    hook = Webhook(cluster)
    cluster.push_to(token, hook.url, "pager", "--severity", "critical")
    cluster.background(send, lambda n: packet(1000, 1 << 40 | n, 1024, MODIFY), 1, 100)
    _, incident, pusher = wait_for(lambda: hook.got, 15, "a first push")[0]
    cluster.must(token, "acknowledge", incident["id"], "known, ticket 4711")
    time.sleep(20)
    if not CONTROL:
        cluster.kill(pusher)
        time.sleep(6)
        cluster.start(pusher)
    time.sleep(10)
    return (
        len(hook.got) > 1,
        (
            f"expected the acknowledged incident once; it came {len(hook.got)} times, at"
            f" {[round(at - hook.got[0][0]) for at, _, _ in hook.got]} s"
        ),
    )


main(body)
