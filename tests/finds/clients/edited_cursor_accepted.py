"""H714. An incident cursor whose first number was edited is accepted, and from then on hides every change of
settings.

Promise (api.md, Incidents): "a cursor never passes an incident. A cursor is sealed, so keep it as it is; one that
was edited is a 400." Trigger: a digit is put in front of the cursor. Control: it is kept as it is. """

# Open: H714
# Shows: by timing
import time

from harness import CONTROL, ask, get, harm, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    harm()
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "an incident")
    cursor = ("" if CONTROL else "9") + get(token, "/v1/incidents")["cursor"]
    cluster.run("chain", "rotate-key", "web")
    time.sleep(4)
    status, page = ask(token, "GET", f"/v1/incidents?type=settings_changed&cursor={cursor}")
    return (
        status != 400 and not page.get("incidents"),
        (
            f"expected a 400 or the change; cursor {cursor} got {status}, {len(page.get('incidents', []))} incidents"
            f" and {page.get('freshness')}"
        ),
    )


main(body)
