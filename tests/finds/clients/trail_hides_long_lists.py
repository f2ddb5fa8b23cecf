"""H722. An audit entry leaves out all but the first 20 items of a list, though the request is far under 1,000 bytes.

Promise (keys.md, The trail): "An entry shows the request's first 1,000 bytes, without secrets."
Trigger: `push allow` with 20 addresses and then a name. Control: 19 addresses and the name.
"""

# Open: H722
# Shows: by timing
from harness import CONTROL, get, main


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.run("push", "allow", "a", *[f"127.0.0.{n + 1}" for n in range(19 if CONTROL else 20)], "hooks.test")
    details = get(token, "/v1/audit")["entries"][-1]["details"]
    return (
        "hooks.test" not in details,
        f"expected the name in the entry; it has {len(details)} bytes and ends: {details[-50:]}",
    )


main(body)
