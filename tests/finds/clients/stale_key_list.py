"""H711. A gateway that is cut off from group 0 lists a tenant's keys and destinations as they once were, for as
long as the cut lasts, with no warning.

Promise (api.md, HTTP): "Every gateway gives the same answers"; (the brief, promise 6): stale data is never shown as
current. Trigger: gateway-1 is cut off from group 0, and an admin key and a destination are added through gateway-2,
40 s before the listing. Control: no cut. """

# Open: H711
# Shows: by timing
import time

from harness import API, CONTROL, main


def body(cluster):
    token = cluster.tenant_with_traffic()
    if not CONTROL:
        cluster.cut("gateway-1", cluster.ledgers_of(0))
    cluster.must(token, "key", "add", "stranger", "--scope", "admin", ports=API[1:])
    cluster.must(token, "push", "add", "stranger", "https://127.0.0.1:9443/", ports=API[1:])
    time.sleep(40)
    stale = []
    for what in ("key", "push"):
        assert "stranger" in cluster.must(token, what, "list", ports=API[1:])
        code, out, err = cluster.cli(token, what, "list")
        print(code, out, err)
        if code == 0 and "stranger" not in out and not err and "behind" not in out.lower():
            stale.append(f"{what} list")
    return (
        stale,
        f"expected the new entries, a warning or an error; these left them out, exited 0 and gave no warning: {stale}",
    )


main(body, ledgers=6)
