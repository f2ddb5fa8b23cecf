"""The tagger's clock is ten minutes fast throughout. A restore loses a chain that had a packet altered. The chain is
added again while the tagger is paused, and it wakes into traffic.

A search and an export of the lost verdict's own dates must tell of the loss. Control: the tagger stays up.
Needs libfaketime.
"""
# Fixed: N1121

import time

from clocks import faked, restart_on_clock, under
from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from restores import back_up, restore


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], 600)
    token = cluster.add_tenant("a")
    time.sleep(3)
    back_up(cluster)
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 3)
    search = "/v1/chains/web/verdicts?verdict=tampered"
    (shown,) = wait_for(lambda: get(token, search)["verdicts"], 10, "the finding")
    since, until = shown["first_time"], shown["last_time"]

    restored = time.monotonic()
    clock = faked(FAKETIME_TIMESTAMP_FILE=cluster.path("clock"), FAKETIME_CACHE_DURATION="1")
    token = restore(cluster, lambda node, job: under(clock if node == "tagger-1" else {}, job))
    time.sleep(3)
    if not CONTROL:
        cluster.pause("tagger-1")
    cluster.add_chain("a", "web", 100)
    time.sleep(7)
    time.sleep((restored + 2 - time.monotonic()) % 5)  # The ledger notes clocks every 5 s from its start.
    if not CONTROL:
        cluster.resume("tagger-1")
    send(lambda n: packet(100, 1000 + n), 100, 10)
    page = get(token, f"{search}&since={since}")
    assert not page["verdicts"] and not page["freshness"]["behind"], page
    said = cluster.cli(token, "export", "web", "--since", since, "--until", until, "--out", cluster.path("export"))[1]
    return not page.get("lost") or "restored" not in said, f"lost: {page.get('lost')}; the export: {said!r}"


main(body, gateways=1)
