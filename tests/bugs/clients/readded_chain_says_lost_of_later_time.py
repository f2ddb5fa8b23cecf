"""A restore loses a chain, and the operator adds it again. Its first packets come 12 s later.

A period that begins 10 s after the chain is back has lost nothing, and must not say so.
Control: the chain is added before the backup.
"""
# Fixed: N1039

import time

from harness import CONTROL, get, main, packet, send, stamp
from restores import back_up, restore


def body(cluster):
    token = cluster.add_tenant("a")
    if CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 3)
    back_up(cluster)
    if not CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(3)
    token = restore(cluster)
    time.sleep(4)
    if not CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(10)
    since = stamp(time.time())
    time.sleep(2)
    send(lambda n: packet(100, 1000 + n), 100, 3)
    until = stamp(time.time())
    time.sleep(5)
    lost = get(token, f"/v1/chains/web/verdicts?since={since}").get("lost")
    said = cluster.cli(token, "export", "web", "--since", since, "--until", until, "--out", cluster.path("export"))[1]
    return lost or "INCOMPLETE" in said, f"lost: {lost}; the export: {said!r}"


main(body, gateways=1)
