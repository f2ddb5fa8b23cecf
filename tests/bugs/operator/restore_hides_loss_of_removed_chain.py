#!/usr/bin/env python3
"""A chain has tampered verdicts and is then removed. Its verdict group goes back to a backup from before them, while
group 0 goes on from a member that kept its newer store. Readers must be told of the loss.
With --control the chain is not removed. With --snapshots there is no backup: every ledger disk is put back from a
snapshot, one of which is newer than the rest, and the cluster is restored from those stores.
"""
# Fixed: N357
# Fixed: N357 --snapshots

import json
import shutil
import socket
import sys
import time

from fleet import CONTROL, EDGE, ledger, main, packet, wait

SNAPSHOTS = "--snapshots" in sys.argv


def scene(f):
    def members(number):
        (group,) = (group for group in f.status()["groups"] if group.get("id", 0) == number)
        return {replica["node"] for replica in group["replicas"]}

    def snapshot(nodes):
        f.stop(*ledgers)
        for node in nodes:
            shutil.copytree(f.folder(node) / "state", f.root / f"snapshot-{node}")

    def tampered():
        return [v for v in f.verdicts() if v["verdict"] == "tampered"]

    f.nodes |= ledger(6) | ledger(7)
    f.head = "groups = 1\n"
    ledgers = [node for node in f.nodes if node.startswith("ledger")]
    f.boot()
    since = time.strftime("%FT%TZ", time.gmtime())
    f.traffic()
    assert wait(f.verdicts, 30)
    kept = min(members(0) - members(1))
    if SNAPSHOTS:
        snapshot(set(ledgers) - {kept})
        f.start(*ledgers)
        assert f.healthy()
    else:
        f.operator("backup", "monday.cwb")
    time.sleep(3)
    for serial in range(5):
        socket.socket(type=socket.SOCK_DGRAM).sendto(packet(100, 10**9 + serial), (EDGE, 7300))
    assert wait(tampered, 15)
    time.sleep(3)
    until = time.strftime("%FT%TZ", time.gmtime())
    if not CONTROL:
        f.operator("chain", "remove", "web")
    time.sleep(15)
    before, harmed = f.verdicts(), tampered()
    assert kept in members(0) - members(1)

    snapshot([kept] if SNAPSHOTS else [])
    if SNAPSHOTS:
        f.restore(*(f.root / f"snapshot-{node}" / node / "store" for node in ledgers))
    else:
        f.restore("monday.cwb", f.folder(kept) / "state" / kept / "store")
    assert f.healthy(40), f.status()
    time.sleep(8)
    page = f.page(query=f"limit=10000&since={since}")
    after = page.pop("verdicts")
    told = any(v.get("reason") == "verdicts_lost" for v in after) or page.get("lost")
    print("the read:", json.dumps(page))
    print("observe:", f.operator("observe", "web", "--verdict", "tampered", "--since", since, check=False).said)
    print("incidents:", f.operator("incidents", "--since", since, check=False).said)
    (f.root / "signer").write_text(f.operator("signer").stdout)
    f.operator("export", "web", "--since", since, "--until", until, "--out", "export", check=False)
    print("export:", f.run("check-export", "export", "--signer", "signer", check=False).said)
    gone = [v for v in before if v not in after]
    return bool(gone) and not told, (
        f"{len(gone)} of {len(before)} shown verdicts are gone, {sum(v in gone for v in harmed)} of them tampered; "
        f"loss told: {bool(told)}; status: {f.status()['health']}"
    )


main(scene)
