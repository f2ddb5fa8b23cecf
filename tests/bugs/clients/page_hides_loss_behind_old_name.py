"""A chain `web` was removed before the backup. Afterwards a new `web` is added, and has a packet altered. The backup
is restored.

The page's view of `web` must tell of the loss too, or refuse. Control: the old chain had another name.
Needs Chromium and selenium.
"""
# Fixed: N1123

import time

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from page import signed_in
from restores import back_up, restore


def body(cluster):
    token, old = cluster.add_tenant("a"), "other" if CONTROL else "web"
    cluster.add_chain("a", old, 100)
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 2)
    time.sleep(2)
    cluster.run("chain", "remove", old, "--tenant", "a")
    time.sleep(15)
    back_up(cluster)
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 3)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering&chain=web")["incidents"], 10, "the finding")
    token = restore(cluster)
    time.sleep(4)
    with signed_in(token, "chain=web") as text:
        time.sleep(4)
        return "No tampering" in text("#answer .good h2"), f"the page says {text('#answer') or text('main')!r}"


main(body, gateways=1)
