"""H1113. `restore` drops all that follows one bad bit in a store's write-ahead log, deletes that log, and exits 0.

Promise (docs/backup.md): "`restore` refuses, and changes nothing, if ... The backup is damaged", a store "can take the
place of a backup", "with all that was saved when that was made", and "Nothing is erased."

Trigger: one bit is flipped in the middle of the `.log` file of the only store that is left. With --control none is.
"""

# Open: H1113
# Shows: by timing
import shutil
import time

from harness import CONTROL, LEDGERS, main, need, say


def scene(f):
    f.boot()
    f.traffic()
    shown = need(lambda: len(found := f.verdicts()) >= 12 and found, 30, "verdicts")
    time.sleep(1)
    f.stop(*LEDGERS)
    shutil.copytree(f.store("ledger-1"), f.root / "db1-store")
    log = max((f.root / "db1-store").glob("*.log"), key=lambda file: file.stat().st_size)
    data = bytearray(log.read_bytes())
    data[len(data) // 2] ^= 0 if CONTROL else 1
    log.write_bytes(data)
    done = f.restore("db1-store", check=CONTROL)
    say(f"restore exits {done.returncode}:", done.said[:600])
    left = log.exists() and log.read_bytes() == data
    if done.returncode != 0:
        return (
            not left,
            f"expected a refusal that changes nothing; it refused, and the log is {'kept' if left else 'gone'}",
        )
    f.change_over(done.bundles)
    kept = {v["sequence"]: v for v in f.verdicts()}
    gone = [v for v in shown if kept.get(v["sequence"]) != v]
    return (
        gone,
        (
            f"expected a refusal, or all {len(shown)} verdicts; restore exited 0, {len(gone)} are gone, and the store's"
            f" log is {'kept' if left else 'deleted'}"
        ),
    )


main(scene)
