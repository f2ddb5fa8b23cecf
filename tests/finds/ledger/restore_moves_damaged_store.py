"""H503. `restore` empties a damaged store that it is given, and goes on without it, with exit 0.

Promise (docs/backup.md): "`restore` refuses, and changes nothing, if ... The backup is damaged", "A ledger node's
`state/NODE/store` folder can take the place of a backup", and "Nothing is erased."

Trigger: `restore db1-store monday.cwb`, where the copy of the store lacks one file, as after a transfer that was cut
short. With --control the copy is whole.
"""

# Open: H503
# Shows: by timing
import shutil
import time

from harness import CONTROL, LEDGERS, main, need, say


def scene(f):
    f.boot()
    f.traffic()
    need(lambda: len(f.verdicts()) >= 2, 20, "Monday's verdicts")
    f.operator("backup", "monday.cwb")
    time.sleep(6)
    f.stop("ledger-1")  # A restart turns its write-ahead log into a table.
    f.start("ledger-1")
    assert f.healthy()
    shown = f.verdicts()
    time.sleep(1)
    f.stop(*LEDGERS)

    copy = f.root / "db1-store"
    shutil.copytree(f.store("ledger-1"), copy)
    if not CONTROL:
        max(copy.glob("*.sst"), key=lambda table: table.stat().st_size).unlink()
    before = {file.name: file.read_bytes() for file in copy.iterdir()}
    done = f.restore("db1-store", "monday.cwb", check=CONTROL)
    say(f"restore exits {done.returncode}:", done.said[:420])
    left = sum((copy / name).is_file() and (copy / name).read_bytes() == data for name, data in before.items())
    if done.returncode != 0:
        return (
            left < len(before),
            (
                f"expected a refusal that changes nothing; it refused, and {left} of the copy's "
                f"{len(before)} files are as they were"
            ),
        )
    f.change_over(done.bundles)
    kept = {v["sequence"]: v for v in f.verdicts()}
    gone = [v for v in shown if kept.get(v["sequence"]) != v]
    return gone, (
        f"expected a refusal that changes nothing, or all {len(shown)} verdicts of the store; restore exited 0, "
        f"and {len(gone)} verdicts are gone"
        + ("" if CONTROL else f"; {left} of the copy's {len(before)} files are left in it")
    )


main(scene)
