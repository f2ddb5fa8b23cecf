"""H713. An ID token that is also for another audience, or that is not valid until tomorrow, signs a user in.

Promise (keys.md): "Signing in by OpenID Connect". Its Core, section 3.1.3.7, has a client reject a token with
audiences that it does not trust, and RFC 7519, section 4.1.5, one before its `nbf`. Trigger: `aud` is ["other",
"client"] with no `azp`; `nbf` is a day ahead. Control: `aud` is ["other"]; `exp` is a day ago. """

# Open: H713
# Shows: by timing
import time

from harness import CONTROL, Provider, main


def body(cluster):
    token = cluster.tenant_with_traffic()
    provider = Provider(cluster)
    provider.set_for(token, "admin:groups=network")
    assert provider.sign_in("a", groups=["network"])[0] == 200
    now = int(time.time())
    cases = (
        [{"aud": ["other"]}, {"exp": now - 86400}]
        if CONTROL
        else [{"aud": ["other", "client"]}, {"nbf": now + 86400, "exp": now + 86700}]
    )
    statuses = [provider.sign_in("a", groups=["network"], **case)[0] for case in cases]
    return 200 in statuses, f"expected both to be refused; got {statuses}"


main(body)
