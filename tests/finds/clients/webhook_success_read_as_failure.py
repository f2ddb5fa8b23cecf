"""H705. A webhook that answers 200 after an interim 1xx, or with a page of over 256 KiB, gets its first incident
for ever and never a later one.

Promise (push.md): "A webhook gets one POST for each incident, and must answer with a 2xx status within 10 s", and
"Each incident arrives at least once, within 5 s of being saved". RFC 9110, section 15.2, has a client take any 1xx
before the final answer, asked for or not. Trigger: the answers below. Control: a plain 200. """

# Open: H705
# Shows: by timing
import time

from harness import CONTROL, DROP, MODIFY, Webhook, answer_of, get, harm, main, wait_for

ANSWERS = {
    "continue": b"HTTP/1.1 100 Continue\r\n\r\n" + answer_of(),
    "hints": b"HTTP/1.1 103 Early Hints\r\nLink: </a.css>; rel=preload\r\n\r\n" + answer_of(),
    "page": answer_of(b"x" * 300_000),
}


def body(cluster):
    token = cluster.tenant_with_traffic()
    hooks = {name: Webhook(cluster, 9443 + n) for n, name in enumerate(ANSWERS)}
    for name, hook in hooks.items():
        hook.answer = lambda _, name=name: answer_of() if CONTROL else ANSWERS[name]
        cluster.push_to(token, hook.url, name)
    harm(DROP)
    wait_for(lambda: all(hook.got for hook in hooks.values()), 15, "a first push")
    harm(MODIFY)
    time.sleep(20)
    assert get(token, "/v1/incidents?type=tampering")["incidents"]
    print(cluster.must(token, "push", "list"))
    seen = "; ".join(
        f"{name}: the first {hook.ids().count(hook.ids()[0])} times, the tampering {len(hook.ids('tampering'))}"
        for name, hook in hooks.items()
    )
    return not all(hook.ids("tampering") for hook in hooks.values()), f"expected each incident once; got {seen}"


main(body)
