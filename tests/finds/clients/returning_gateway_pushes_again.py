"""H707. A gateway that returns from a pause pushes again every incident that the other gateway delivered meanwhile,
acknowledged ones too.

Promise (push.md): an incident "comes again when its severity rises, and every five minutes while it grows, unless
it is acknowledged", and "When a gateway dies, another takes over in about 2 s, and may repeat what was sent in the
last few seconds". Trigger: the pushing gateway is paused for 27 s. Control: it is killed, and started again after
that time. """

# Open: H707
# Shows: by timing
import time

from harness import API, CONTROL, DROP, Webhook, harm, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    hook = Webhook(cluster)
    cluster.push_to(token, hook.url)
    harm(DROP)
    pusher = wait_for(lambda: hook.got, 15, "a first push")[0][2]
    port = API[2 - int(pusher[-1])]
    time.sleep(4)
    for turn in range(3):
        began, known = time.time(), set(hook.ids("tampering"))
        (cluster.kill if CONTROL else cluster.pause)(pusher)
        harm()
        new = wait_for(lambda: set(hook.ids("tampering")) - known, 15, "the other gateway's push").pop()
        cluster.must(token, "acknowledge", new, "seen", ports=[port])
        time.sleep(began + 27 - time.time())
        (cluster.start if CONTROL else cluster.resume)(pusher)
        time.sleep(8)
        copies = [(at, incident) for at, incident, _ in hook.got if incident["id"] == new]
        if copies[-1][0] - copies[0][0] > 15:
            return (
                True,
                (
                    f"expected incident {new} once; it came again {copies[-1][0] - copies[0][0]:.0f} s later, with no"
                    f" growth, acknowledged: {'acknowledged' in copies[-1][1]}"
                ),
            )
    return False, "expected each incident once, and so they came"


main(body)
