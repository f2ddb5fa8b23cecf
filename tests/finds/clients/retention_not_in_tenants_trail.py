"""H710. The provider can shorten a tenant's retention, erase its verdicts and incidents, and set it back, with no
entry in the tenant's trail.

Promise (keys.md, The trail): "A tenant's has every change to its keys, token, destinations and retention." Trigger:
`retention 2s --history 2s` for the whole cluster, which governs a tenant with no time of its own. Control:
`retention 2s --tenant a`. """

# Open: H710
# Shows: by timing
import time

from harness import CONTROL, get, harm, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    harm()

    def tampered():
        return get(token, "/v1/chains/web/verdicts?verdict=tampered")["verdicts"]

    wait_for(tampered, 15, "the verdict")
    cluster.run("retention", "2s", "--yes", *(["--tenant", "a"] if CONTROL else ["--history", "2s"]))
    wait_for(lambda: not tampered(), 60, "the verdict to be erased")
    time.sleep(3)
    cluster.run("retention", *(["default", "--tenant", "a"] if CONTROL else ["forever", "--history", "397d"]))
    left = len(get(token, "/v1/incidents?type=tampering")["incidents"])
    actions = [entry["action"] for entry in get(token, "/v1/audit")["entries"]]
    return (
        not any("retention" in action for action in actions),
        (
            f"expected the change in the tenant's trail; its tampered verdict is erased, {left} incidents of it are"
            f" left, and the trail has {actions}"
        ),
    )


main(body)
