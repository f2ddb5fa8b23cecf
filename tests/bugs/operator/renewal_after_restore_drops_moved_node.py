#!/usr/bin/env python3
"""A tap moves to another machine after a backup. The backup is restored, and one ledger machine starts 12 s
late. The tap runs throughout, and its renewal falls due meanwhile. It must be listed where it runs, and its chain
must get verdicts. With --control the backup is taken after the move.

With --old-disks there is no restore: after a power cut, two of the five ledger nodes have disks from before the move.
"""
# Fixed: N880

import shutil
import sys
import time

from fleet import CONTROL, LEDGERS, main, wait

OLD_DISKS = LEDGERS[:2] if "--old-disks" in sys.argv else []


def save(f):
    f.operator("backup", f.root / "backup.cwb")
    for node in OLD_DISKS:
        f.stop(node)
        shutil.copytree(f.folder(node) / "state", f.root / f"copy-{node}")
        f.start(node)
        assert f.healthy(), f.status()


def go_back(f):
    for node in OLD_DISKS:
        shutil.rmtree(f.folder(node) / "state")
        shutil.copytree(f.root / f"copy-{node}", f.folder(node) / "state")
    for node in [] if OLD_DISKS else LEDGERS:
        f.on(node, "restore", f.root / "backup.cwb")


def scene(f):
    f.head += 'certificate_life = "64s"\n'
    f.boot()
    if not CONTROL:
        save(f)
    f.stop("exit")
    f.nodes["exit"]["host"] = "127.0.4.1"
    f.install(f.init(), "exit")
    f.start("exit")
    assert f.healthy(), f.status()
    f.traffic(rate=200)
    assert wait(lambda: any(v["verdict"] == "clean" for v in f.verdicts()), 30)
    if CONTROL:
        save(f)

    # Stop the ledgers just after the tap has saved a step of the cluster's clock, until one makes its renewal due.
    cache = f.folder("exit") / "state/exit/cache"
    for _ in range(25):
        held = cache.read_bytes()
        wait(lambda: cache.read_bytes() != held, 20, 0.01)
        f.stop(*LEDGERS)
        if wait(lambda: "cannot renew" in f.log("exit"), 2.5):
            break
        f.start(*LEDGERS)
    assert "cannot renew" in f.log("exit"), "no renewal fell into the outage"
    go_back(f)
    first = OLD_DISKS or LEDGERS[:4]
    f.start(*first)
    time.sleep(12)
    f.start(*LEDGERS[len(first) :])
    healthy = f.healthy(30)
    count = len(f.verdicts())
    grew = wait(lambda: any(v["verdict"] == "clean" for v in f.verdicts()[count:]), 10)
    said = f.log("exit").strip().splitlines()[-1]
    return not (healthy and grew), f"healthy: {healthy}; new verdicts: {grew}; the exit's last word: {said}"


main(scene)
