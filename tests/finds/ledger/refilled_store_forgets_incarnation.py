"""H1114. In a restored cluster, a store that was refilled after a full disk is taken for one from before the
restore.

Promise (docs/failures.md): for a full disk, "Make room. Its replicas carry on by themselves", and corrupt disks'
replicas "catch up before they count". docs/backup.md: "Each group goes on from its newest copy".

Trigger: one ledger node's disk fills, and the operator makes room by deleting files, a table of its store among
them. The node refills, and all is healthy. It is later restarted, and its store is given to a restore. With
--control the table is left. """

# Open: H1114
# Shows: by timing
import shutil
import subprocess
import time

from harness import CONTROL, main, need, say

NODE = "ledger-5"


def scene(f):
    f.folder(NODE).mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "disk", f.folder(NODE)], check=True)
    f.mounts.append(f.folder(NODE))
    f.boot()
    f.traffic()
    f.operator("backup", "last-year.cwb")
    f.stop()
    f.change_over(f.restore("last-year.cwb").bundles)
    assert f.healthy()
    f.operator("backup", "monday.cwb")

    filler = f.folder(NODE) / "filler"
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=4k"], capture_output=True)
    need(lambda: "waiting for room" in f.log(NODE), 40, "a full disk")
    if not CONTROL:
        max(f.store(NODE).glob("*.sst"), key=lambda table: table.stat().st_size).unlink()
    filler.unlink()
    time.sleep(5)
    if f.processes[NODE].poll() is not None:  # To exit on damage is right too.
        f.start(NODE)
    assert f.healthy(90), f.status()
    time.sleep(3)
    shown = f.verdicts()
    time.sleep(1)

    f.stop(NODE)
    shutil.copytree(f.store(NODE), f.root / "db5-store")
    f.start(NODE)
    time.sleep(3)
    dead = f.processes[NODE].poll() is not None
    say(f.log(NODE).replace(f"{f.root}/", "")[-500:])
    f.stop()
    f.change_over(f.restore("db5-store", "monday.cwb").bundles)
    kept = {v["sequence"]: v for v in f.verdicts()}
    gone = [v for v in shown if kept.get(v["sequence"]) != v]
    return (
        dead or gone,
        (
            f"expected the healthy node to restart, and its store to give all {len(shown)} verdicts; it"
            f" {'cannot start' if dead else 'restarts'}, and a restore from its store and an older backup lacks"
            f" {len(gone)}"
        ),
    )


main(scene)
