"""Ledgers run on old snapshots, and know it. They must not erase by a retention time that was withdrawn since.

Control: the snapshots are restored without being started.
"""
# Fixed: N2647

import shutil
import time

from fleet import CONTROL, LEDGERS, main, wait


def scene(f):
    f.boot()
    f.operator("retention", "25s", "--yes")
    f.traffic()
    shown = wait(f.verdicts, 30)
    assert shown
    f.stop(*LEDGERS, kill=True)
    for node in LEDGERS:
        shutil.copytree(f.folder(node), f.root / "snapshots" / node)
    f.start(*LEDGERS)
    assert wait(lambda: f.operator("retention", "forever", check=False).returncode == 0, 30)
    time.sleep(3)
    f.stop(*LEDGERS, kill=True)
    for node in LEDGERS:
        shutil.rmtree(f.folder(node))
        shutil.copytree(f.root / "snapshots" / node, f.folder(node))
    if not CONTROL:
        f.start(*LEDGERS)
        assert wait(lambda: "gone back in time" in str(f.status().get("problems")), 30)
    time.sleep(75)
    f.stop(kill=True)
    f.restore(*(f.folder(node) / "state" / node / "store" for node in LEDGERS))
    left = wait(f.verdicts, 30)
    gone = sum(verdict not in left for verdict in shown)
    return gone, f"{gone} of the first {len(shown)} verdicts were erased"


main(scene)
