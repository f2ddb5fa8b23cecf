"""H706. Once a chain has had 64 more changes of settings, a cursor and a destination pass the earlier ones with no
word that any is missing.

Promise (push.md): "While a receiver fails, it is tried every 3 s, and later incidents wait in the ledger. If
retention erases some first, a message of type `incidents_missed` says so"; (api.md): "a cursor never passes an
incident", and a cursor file "skips none". Trigger: while the receiver is down, the provider lets the firewall drop,
and then changes `max_delay` 64 times. Control: 20 times. """

# Open: H706
# Shows: by timing
import time

from harness import CONTROL, Webhook, answer_of, ask, get, main


def body(cluster):
    token = cluster.tenant_with_traffic()
    hook = Webhook(cluster)
    hook.answer = lambda _: answer_of(status=503)
    cluster.push_to(token, hook.url)
    cursor = get(token, "/v1/incidents")["cursor"]
    chain = get(cluster.operator, "/v1/operator/chains")["chains"][0]["spec"]
    chain["functions"][0]["may_drop"] = True
    changes = 1 + (20 if CONTROL else 64)
    for n in range(changes):
        assert (answer := ask(cluster.operator, "POST", "/v1/operator/apply", {"chains": [chain]}))[1].get(
            "changed"
        ) == 1, answer
        chain["max_delay_us"] = 4000 + n % 2 * 1000
    time.sleep(4)
    hook.got.clear()
    hook.answer = lambda _: answer_of()
    time.sleep(15)
    page = get(token, f"/v1/incidents?limit=1000&type=settings_changed&cursor={cursor}")
    pushed, missed = set(hook.ids("settings_changed")), hook.ids("incidents_missed")
    print("the first that is read:", page["incidents"][0]["summary"])
    print("the tenant's trail:", [entry["action"] for entry in get(token, "/v1/audit")["entries"]])
    warned = page["expired"] or page.get("lost", False)
    return (len(page["incidents"]) < changes and not warned) or (
        len(pushed) < changes and not missed
    ), f"expected {changes} changes or a warning; the cursor gave {len(page['incidents'])} with expired or lost {warned}, and the webhook got {len(pushed)} with {len(missed)} incidents_missed"  # noqa: E501


main(body)
