"""A tenant with one chain opens 1,000 streams of incidents, each with a cursor that names all of 100 groups.

A stream repeats its cursor in every status. The cursors must name no more groups than the tenant may follow chains, or
with hundreds of groups that stalls the gateway for other tenants. Control: no cursor.
"""

# Fixed: N934

import time

from harness import CONTROL, main, request

GROUPS, STREAMS, MOST_FOLLOWED = 100, 1000, 50_000


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    named = 1 if CONTROL else GROUPS
    cursor = "0" + "".join(f"_{group}-1" for group in range(2, named + 1))
    streams = [request(token, f"/v1/incidents?follow=true&cursor={cursor}") for _ in range(STREAMS)]
    opened = [stream.status for stream in streams].count(200)
    assert opened >= min(STREAMS, MOST_FOLLOWED // (named + 1))
    return opened * named > MOST_FOLLOWED, f"{opened} streams are open, each with a cursor of {named} groups"


main(body, gateways=1, ledgers=1, replicas=1, groups=GROUPS)
