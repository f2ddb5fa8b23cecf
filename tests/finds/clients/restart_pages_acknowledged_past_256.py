"""If over 256 incidents are growing, each restart of a gateway pushes the rest again, though they are acknowledged.

Promise (push.md): "It comes again when its severity rises, and every five minutes while it grows, unless it is
acknowledged." A takeover "may repeat what was sent in the last few seconds".
Trigger: 320 chains are tampered with. Control: 220 are.
"""

# Open: N2630
# Shows: by timing

import time

from harness import CONTROL, FUNCTION, MODIFY, Webhook, ask, main, packet, send, wait_for

CHAINS = 220 if CONTROL else 320
CHAIN = (
    '[[chain]]\ntenant = "a"\nname = "c{0}"\nvni = {0}\ntagger = "tagger-1"\nexit = "exit-1"\n'
    'egress = "127.0.0.1:8000"\n[[chain.function]]\nname = "fw"\nwitness = "witness-1"\naddress = "127.0.0.1:{1}"\n'
)


def body(cluster):
    token, hook = cluster.tenant_with_traffic(), Webhook(cluster)
    with open(cluster.path("chains.toml"), "w") as file:
        file.writelines(CHAIN.format(2000 + n, FUNCTION) for n in range(CHAINS))
    cluster.run("chain", "apply", file.name)
    cluster.wait_healthy()
    cluster.push_to(token, hook.url, "pager", "--severity", "critical")
    time.sleep(4)
    cluster.background(send, lambda n: packet(2000 + n % CHAINS, n, 1024, MODIFY), CHAINS / 10, 80)
    wait_for(lambda: len(set(hook.ids())) >= CHAINS, 40, "the first pushes")
    for name in hook.ids():
        ask(token, "PUT", f"/v1/incidents/{name}/acknowledgement", {})
    time.sleep(12)
    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    time.sleep(18)
    again = sum("acknowledged" in incident for _, incident, _ in hook.got)
    return again, f"expected no push of an acknowledged incident; came {again}"


main(body, gateways=1)
