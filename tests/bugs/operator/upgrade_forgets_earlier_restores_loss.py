#!/usr/bin/env python3
"""The last release shows a finding, and then loses it in a restore. After the upgrade, a search for tampering in that
period finds nothing, and must say `lost`. With --control the restore follows the upgrade.

$CHAINWITNESS_OLD is release 0.3.0.
"""

import json
import os
import socket
import time

from fleet import CONTROL, EDGE, LEDGERS, NEW, main, packet, wait


def upgrade(f):
    f.program = NEW
    for node in [*LEDGERS, "gateway", "verifier", "tagger", "exit"]:
        f.stop(node)
        f.start(node)
    assert f.healthy(), f.status()


def scene(f):
    f.program = os.environ["CHAINWITNESS_OLD"]
    f.boot()
    f.traffic(rate=200)
    assert wait(lambda: len(f.verdicts()) >= 3, 30)
    f.operator("backup", f.root / "backup.cwb")
    time.sleep(4)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 2))
    socket.socket(type=socket.SOCK_DGRAM).sendto(packet(100, 1 << 40, port=9), (EDGE, 7300))
    query = f"verdict=tampered&since={since}"
    assert wait(lambda: f.page(query=query)["verdicts"], 20), "the injection was not found"
    time.sleep(4)

    if CONTROL:
        upgrade(f)
        f.restore("backup.cwb")
    else:
        f.stop(*LEDGERS)
        for node in LEDGERS:
            f.on(node, "restore", f.root / "backup.cwb")
        f.start(*LEDGERS)
    assert wait(lambda: any(v.get("reason") == "verdicts_lost" for v in f.verdicts()), 30)
    time.sleep(3)
    if not CONTROL:
        upgrade(f)

    assert wait(lambda: not f.page(query=query).get("freshness", {"behind": True})["behind"], 20)
    page = f.page(query=query)
    incidents = json.loads(f.get(f"/v1/incidents?type=tampering&since={since}")[1])
    said = f.operator("observe", "web", "--verdict", "tampered", "--since", since).said
    assert not page["verdicts"], page
    return not (page.get("lost") and incidents.get("lost")), (
        f"lost, for verdicts: {page.get('lost')}; for incidents: {incidents.get('lost')}; observe says: {said}"
    )


main(scene)
