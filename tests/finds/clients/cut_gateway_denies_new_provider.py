"""A gateway that is cut off from group 0 tells a user that the tenant has no identity provider, though it has.

Promise (api.md): "Every gateway gives the same answers". "After 2 s out of touch, a gateway answers 503 for a token or
chain that it does not know, since that may be new."
Trigger: the provider is set during the cut. Control: there is no cut.
"""

# Open: N2628
# Shows: by timing

import time

from harness import API, CONTROL, Provider, main, wait_for


def body(cluster):
    token, provider = cluster.tenant_with_traffic(), Provider(cluster)
    if not CONTROL:
        cluster.cut("gateway-1", cluster.ledgers_of(0))
    time.sleep(3)
    flags = ["--provider-ca", cluster.certificate(), "--grant", "read:sub=ann"]
    cluster.cli(token, "sign-in", "set", provider.issuer, "client", *flags, ports=API[1:])
    wait_for(lambda: provider.sign_in("a", API[1])[0] == 200, 15, "a sign-in at the other gateway")
    time.sleep(3)
    status, answer = provider.sign_in("a", API[0])
    return status not in (200, 503), f"expected 200 or 503; came {status} {answer.get('error', '')}"


main(body)
