"""H1117. A gateway of the last release is given destinations, which it cannot serve, while `push list` shows no
failure.

Promise (docs/push.md): "Each incident arrives at least once, within 5 s of being saved", and `push list` gives "the
last delivery, and why one is failing".

Trigger: all has been upgraded from 207f277 ($CHAINWITNESS_OLD) but one gateway of two, and three tenants add four
destinations each. With --control that gateway is upgraded too. """

# Open: H1117
# Needs: CHAINWITNESS_OLD
# Shows: by timing
import os
import sys
import time

from harness import CONTROL, Webhook, get, harm, main, wait_for

rig = sys.modules["clients_harness"]
rig.PROGRAM = os.environ["CHAINWITNESS_OLD"]


def body(c):
    rig.PROGRAM = os.environ["CHAINWITNESS"]
    for node in sorted(c.nodes, key=lambda node: not node.startswith("ledger")):
        if node != "gateway-2" or CONTROL:
            c.nodes[node].terminate()
            c.nodes[node].wait()
            c.start(node)
    time.sleep(8)
    hook, tokens, wanted = Webhook(c), [], 0
    for n, tenant in enumerate("abc"):
        tokens.append(c.tenant_with_traffic(tenant, 1000 + n))
        for name in "wxyz":  # To refuse it until the upgrade is done would be right too.
            wanted += c.cli(tokens[-1], "push", "add", name, hook.url, "--receiver-ca", c.certificate())[0] == 0
    assert wanted or not CONTROL
    for n, token in enumerate(tokens):
        harm(vni=1000 + n)
        wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 15, "the incident")
    time.sleep(20)
    listed = "\n".join(c.must(token, "push", "list") for token in tokens)
    print(listed, c.run("status").split("\n\n")[0], sep="\n")
    got = len(hook.ids("tampering"))
    return got < wanted, f"expected a critical incident at each of {wanted} destinations; after 20 s, {got} have come"


main(body)
