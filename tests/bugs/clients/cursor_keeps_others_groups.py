"""A tenant with one chain opens a stream of incidents, with a cursor that names every other group twice.

Statuses must not repeat the parts for groups in which it has no chain: with hundreds of groups, formatting them for
many streams stalls the gateway for other tenants. Control: no cursor.
"""

# Open: N934

import json
import time

from harness import CONTROL, main, request

GROUPS = 8


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    cursor = "" if CONTROL else "&cursor=0" + "".join(f"_{group}-1_{group}-t1" for group in range(2, GROUPS + 1))
    stream = request(token, f"/v1/incidents?follow=true{cursor}")
    assert stream.status == 200
    said = next(line["status"]["cursor"] for line in map(json.loads, stream) if "cursor" in line.get("status", {}))
    return said.count("_") > 2, f"a status has the cursor {said}"


main(body, gateways=1, ledgers=1, replicas=1, groups=GROUPS)
