"""A restore loses a chain that had a packet altered. The operator's machine and the ledgers' have clocks an hour slow.
The chain is added again, their clocks are put right, they restart in turn, and then its first packets come.
The tagger's clock is right throughout.

A search and an export of the tampering's time must tell of the loss. Control: the ledgers' clocks are right.
Needs libfaketime.
"""
# Fixed: N1120

import time

from clocks import faked, set_clock, under
from harness import CONTROL, MODIFY, get, main, packet, send, stamp, wait_for
from restores import LEDGERS, back_up, restore


def body(cluster):
    token = cluster.add_tenant("a")
    time.sleep(3)
    back_up(cluster)
    cluster.add_chain("a", "web", 100)
    time.sleep(10)
    since = stamp(time.time())
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 3)
    until = stamp(time.time())
    search = f"/v1/chains/web/verdicts?verdict=tampered&since={since}&until={until}"
    wait_for(lambda: get(token, search)["verdicts"], 10, "the finding")

    set_clock(cluster, 0 if CONTROL else -3600)
    clock = faked(FAKETIME_TIMESTAMP_FILE=cluster.path("clock"), FAKETIME_CACHE_DURATION="1")
    token = restore(cluster, lambda node, job: under(clock if node in (None, *LEDGERS) else {}, job))
    time.sleep(4)
    cluster.add_chain("a", "web", 100)
    time.sleep(2)
    set_clock(cluster, 0)
    for node in LEDGERS:
        cluster.kill(node)
        cluster.start(node)
        time.sleep(1)
        cluster.wait_healthy()
    time.sleep(11)
    send(lambda n: packet(100, 1000 + n), 100, 3)
    time.sleep(4)
    page = get(token, search)
    assert not page["verdicts"] and not page["freshness"]["behind"], page
    said = cluster.cli(token, "export", "web", "--since", since, "--until", until, "--out", cluster.path("export"))[1]
    return not page.get("lost") or "INCOMPLETE" not in said, f"lost: {page.get('lost')}; the export: {said!r}"


main(body, gateways=1)
