"""H1109. While two tenants' identity provider hangs, a third tenant's users wait, though theirs is well.

Promise: the brief's promise 9, "Tenants are apart". docs/keys.md: "A gateway serves 32 sign-ins of a tenant at once".

Trigger: 16 users of each of two tenants try to sign in while their provider does not answer. With --control it answers.
"""

# Open: H1109
# Shows: by timing
import time

from harness import CONTROL, Provider, ask, main, thread


def user(tenant):
    while True:
        ask(
            "",
            "POST",
            "/v1/sessions",
            {"tenant": tenant, "redirect_uri": f"https://gateway.test/?tenant={tenant}"},
            timeout=170,
        )
        time.sleep(2)


def body(c):
    shared, own = Provider(c), Provider(c, 9445)
    for tenant, provider in ("a", shared), ("b", shared), ("c", own):
        token = c.add_tenant(tenant)
        c.run("push", "allow", tenant, "127.0.0.0/8")
        provider.set_for(token, "read:sub=ann")
    shared.delay = 0 if CONTROL else 100
    for tenant in "ab" * 16:
        thread(user, tenant)
    time.sleep(1)
    began = time.monotonic()
    status, _ = own.sign_in("c")
    took = time.monotonic() - began
    return (
        status != 200 or took > 3,
        f"expected the third tenant's sign-in within 3 s; it gave {status} after {took:.1f} s",
    )


main(body)
