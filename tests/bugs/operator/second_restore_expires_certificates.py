#!/usr/bin/env python3
"""The operator restores a backup that is older than `certificate_life` (a week; 30 s here), sees that it was the
wrong one, and restores the latest. Every server ran throughout, and must still be in the cluster. With --control only
the latest is restored, twice.
"""
# Fixed: N359

import time

from fleet import CONTROL, LEDGERS, main


def restore(f, backup):
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", backup)
    f.start(*LEDGERS)


def scene(f):
    f.head += 'certificate_life = "30s"\n'
    f.boot()
    f.traffic(rate=60)
    time.sleep(2)
    f.operator("backup", "old.cwb")
    time.sleep(60)
    f.operator("backup", "latest.cwb")
    restore(f, "latest.cwb" if CONTROL else "old.cwb")
    assert f.healthy()
    time.sleep(3)
    restore(f, "latest.cwb")
    healthy = f.healthy(40)
    expired = [node for node in f.nodes if "has expired" in f.log(node) and node not in LEDGERS]
    return not healthy, f"status: {f.status()['health'][:200]}; nodes that log an expired certificate: {expired}"


main(scene)
