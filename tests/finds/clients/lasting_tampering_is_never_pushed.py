"""While a webhook has a backlog, tampering that goes on keeps losing its place, and is not pushed.

Promise (push.md): "Each incident arrives at least once, within 5 s of being saved".
Trigger: 1,300 quiet chains each have a `too_few_carriers` incident, the webhook takes 0.3 s, and a busy chain has a
packet altered twice a second. Control: only one is altered. $PATIENCE is how many seconds it waits.
"""

# Open: N2631
# Shows: by timing

import os
import time

from harness import CONTROL, FUNCTION, MODIFY, Webhook, answer_of, get, main, packet, send, wait_for

CHAINS, ROUND, PATIENCE = 1300, 10, int(os.environ.get("PATIENCE", 40))
CHAIN = (
    '[[chain]]\ntenant = "a"\nname = "c{0}"\nvni = {0}\ntagger = "tagger-1"\nexit = "exit-1"\ncarries = "none"\n'
    'egress = "127.0.0.1:8000"\n[[chain.function]]\nname = "fw"\nwitness = "witness-1"\naddress = "127.0.0.1:{1}"\n'
)
os.environ["REPRO_SECONDS"] = str(PATIENCE + 135)


def body(cluster):
    token, hook = cluster.add_tenant("a"), Webhook(cluster)
    cluster.run("push", "allow", "a", "127.0.0.1")
    cluster.node_at = lambda port: None
    hook.answer = lambda _: time.sleep(0.3) or answer_of()
    with open(cluster.path("chains.toml"), "w") as file:
        file.writelines(CHAIN.format(1000 + n, FUNCTION) for n in range(CHAINS + 1))
    cluster.run("chain", "apply", file.name)
    cluster.wait_healthy()
    cluster.push_to(token, hook.url)
    time.sleep(4)
    cluster.background(send, lambda n: packet(1001 + n % CHAINS, n), CHAINS / ROUND, PATIENCE + 60)
    cluster.background(send, lambda n: packet(1000, n), 50, PATIENCE + 60)
    time.sleep(ROUND + 2)
    cluster.background(send, lambda n: packet(1000, n, 1024, MODIFY), 2, 0.5 if CONTROL else PATIENCE + 30)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    saved = time.monotonic()
    while not hook.ids("tampering") and time.monotonic() < saved + PATIENCE:
        time.sleep(0.2)
    came, said = hook.ids("tampering"), cluster.must(token, "push", "list").splitlines()[1]
    return not came, (
        f"expected the tampering; after {time.monotonic() - saved:.0f} s it had come {len(came)} times, among"
        f" {len(hook.got)} messages; the list said: {said}"
    )


main(body, ledgers=1, replicas=1, gateways=1)
