"""H1110. A gateway that takes over a slow receiver's backlog sends all of it again, from the start of its page of 100.

Promise (docs/push.md): "When a gateway dies, another takes over in about 2 s, and may repeat what was sent in the last
few seconds."

Trigger: a receiver that takes 2 s for each incident is 45 s into a backlog when its gateway is killed. With --control
no gateway is killed.
"""

# Open: H1110
# Shows: by timing
import time

from harness import CONTROL, Webhook, answer_of, main, wait_for


def body(c):
    token, hook = c.tenant_with_traffic(), Webhook(c)
    hook.answer = lambda incident: answer_of(status=503)
    c.push_to(token, hook.url)
    for _ in range(30):
        c.run("chain", "rotate-key", "web")
    time.sleep(4)
    hook.answer = lambda incident: time.sleep(2) or answer_of()
    hook.got.clear()
    time.sleep(45)
    sent, killed = list(hook.got), time.time()
    assert len(sent) > 10
    if not CONTROL:
        c.kill(sent[-1][2])
    hook.answer = lambda incident: answer_of()
    wait_for(lambda: len(set(hook.ids("settings_changed"))) >= 30, 30, "the backlog")
    ages = [
        killed - at
        for at, incident, _ in sent
        if incident["type"] == "settings_changed" and hook.ids().count(incident["id"]) > 1
    ]
    return (
        max(ages, default=0) > 15,
        (
            f"expected repeats of a few seconds at most; {len(ages)} of {len(sent)} came again, the oldest from"
            f" {max(ages, default=0):.0f} s before"
        ),
    )


main(body)
