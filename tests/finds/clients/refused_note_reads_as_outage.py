"""A note for which an incident has no room gets 503, not 409. The provider's is in the tenant's trail though refused.

Promises: api.md, "or you get a 409 if you have none there"; keys.md, "refused requests are not recorded".
Trigger: six of the tenant's keys write a note on one incident, and so do six of the provider's. Control: five each.
"""

# Open: N2627
# Shows: by timing

from harness import CONTROL, ask, get, harm, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    harm()
    found = wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    path, statuses = f"/v1/incidents/{found[0]['id']}/acknowledgement", {}
    for name, owner in ("tenant", token), ("provider", cluster.operator):
        keys = [cluster.must(owner, "key", "add", f"k{n}", "--scope", "respond") for n in range(5 if CONTROL else 6)]
        statuses[name] = [ask(key, "PUT", path, {"note": f"note {n}"})[0] for n, key in enumerate(keys)]
    entries = cluster.must(token, "audit").count(": acknowledge ")
    wanted = [200] * 5 + [409] * (not CONTROL)
    wrong = any(got != wanted for got in statuses.values()) or entries != 5
    return wrong, f"expected {wanted} and 5 entries in the trail; came {statuses} and {entries}"


main(body)
