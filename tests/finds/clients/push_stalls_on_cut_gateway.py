"""H703. A gateway that reaches group 0 but not a verdict group's leader keeps its destinations, pushes nothing, and
`push list` says ok.

Promise (push.md): "Each incident arrives at least once, within 5 s of being saved", and "push list # the last
delivery, and why one is failing". Trigger: one link is cut, from the pushing gateway to the leader of group 1. The
other gateway is sound. Control: the other gateway's link is cut. """

# Open: H703
# Shows: by timing
import time

from harness import API, CONTROL, DROP, MODIFY, Webhook, get, harm, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    hook = Webhook(cluster)
    cluster.push_to(token, hook.url)
    harm(DROP)
    pusher = wait_for(lambda: hook.got, 15, "a first push")[0][2]
    other = {"gateway-1": "gateway-2", "gateway-2": "gateway-1"}[pusher]
    cut, sound = (other, pusher) if CONTROL else (pusher, other)
    port = API[int(sound[-1]) - 1]
    cluster.cut(cut, cluster.ledgers_of(1)[:1])
    harm(MODIFY)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering", port)["incidents"], 15, "the incident")
    saved = time.time()
    while not hook.ids("tampering") and time.time() < saved + 60:
        time.sleep(0.1)
    state = cluster.must(token, "push", "list", ports=[port]).splitlines()[1].split("  ")[-1]
    health = cluster.cli(cluster.operator, "status", ports=[port])[1].splitlines()[2]
    return (
        not hook.ids("tampering"),
        (
            f"expected the critical incident within 5 s; after {time.time() - saved:.0f} s the webhook has "
            f"{len(hook.ids('tampering'))}, `push list` says '{state}', and `status` says '{health}'"
        ),
    )


main(body, ledgers=6)
