"""H1105. A retention time for the tenant "" erases every tenant's verdicts.

Promise: the brief's promise 5, a saved verdict is "never lost or changed, short of a retention time that the
operator sets". docs/openapi.json gives `tenant` for one tenant's time. The command line and `POST /v1/keys` refuse
an empty name.

Trigger: `PUT /v1/operator/retention?tenant=`, as from a script whose variable is unset. With --control it names a
tenant. """

# Open: H1105
# Shows: by timing
import time

from harness import CONTROL, main, need, say


def scene(f):
    f.tenants.append("leaving")
    f.boot()
    f.traffic()
    shown = need(lambda: len(found := f.verdicts()) >= 3 and found, 20, "verdicts")
    name = "leaving" if CONTROL else ""
    for query in "", "?tenant=leaving":
        f.must("/v1/keys" + query, "POST", {"name": "pager"})
    say("withdrawing the tenant's key:", f.ask(f"/v1/keys/pager?tenant={name}", "DELETE")[0])
    code, _ = f.ask(f"/v1/operator/retention?tenant={name}", "PUT", {"retention": "1s"})
    assert code in (200, 400, 404), code
    time.sleep(24)
    kept = {v["sequence"] for v in f.verdicts()}
    gone, keys = sum(v["sequence"] not in kept for v in shown), len(f.must("/v1/keys").get("keys", []))
    return (
        gone or not keys,
        (
            f"expected another tenant's {len(shown)} verdicts and the provider's key to stay; the answer was {code}, "
            f"{gone} verdicts are erased, and the provider has {keys} of 1 keys"
        ),
    )


main(scene)
