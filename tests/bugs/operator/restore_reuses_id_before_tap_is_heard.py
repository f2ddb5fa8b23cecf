#!/usr/bin/env python3
"""A chain is added after a backup, and gets a finding. The ledgers' and the gateway's disks are lost, and the backup is
restored while the edge server is off. The operator adds the chain again, and the edge server returns.

A search for tampering must say `lost`. With --other another tenant's chain is added instead, on
another VNI, and the lost chain's packets must still flow. With --control the server returns before any chain is added.
"""
# Fixed: N1034
# Fixed: N1034 --other

import shutil
import socket
import sys
import time

from fleet import CONTROL, EDGE, LEDGERS, main, packet, wait

CENTRE = [*LEDGERS, "gateway"]
SERVER = ["tagger", "exit", "verifier"]
OTHER = "--other" in sys.argv


def scene(f):
    def add(tenant="acme", vni=101, port=9000):
        taps = ["--tagger", "tagger", "--exit", "exit", "--egress", f"127.0.0.1:{port}"]
        f.operator("chain", "add", "shop", "--tenant", tenant, "--vni", vni, *taps)

    def search():
        return f.page("shop", "verdict=tampered")

    f.boot()
    time.sleep(3)
    f.operator("backup", "backup.cwb")
    add()
    f.traffic(vnis=(101,), rate=100)
    time.sleep(3)
    socket.socket(type=socket.SOCK_DGRAM).sendto(packet(101, 1 << 40, port=9), (EDGE, 7300))
    (shown,) = wait(lambda: search()["verdicts"], 15)

    f.stop(*SERVER)
    f.stop(*CENTRE)
    for node in CENTRE:
        shutil.rmtree(f.folder(node))
    bundles = f.restore("backup.cwb", late=() if CONTROL else SERVER)
    assert wait(lambda: "controller" in f.status(), 30)
    time.sleep(6)
    f.operator("tenant", "add", "other")
    add("other", 102, 9001) if OTHER else add()
    if not CONTROL:
        f.change_over(bundles, *SERVER)
    assert OTHER or f.healthy(), f.status()
    time.sleep(10)
    if OTHER:
        before = f.arrived
        time.sleep(2)
        return f.arrived == before, f"{f.arrived - before} of the lost chain's 200 packets arrived"
    page = search()
    assert not page["verdicts"] and not page["freshness"]["behind"], page
    now = [each["verdict"] for each in f.verdicts("shop") if each["cursor"] == shown["cursor"]]
    saw = f"lost: {page.get('lost')}; cursor {shown['cursor']} was tampered, and is now {now}"
    return not page.get("lost") or bool(now), saw


main(scene)
