"""H508. A cluster that was restored from stores of 7102f34 refuses its own backups as another cluster's.

Promise (docs/backup.md, "Taking a backup"): "Keep the settings file with it: a restore needs those two, and nothing
else." It refuses only if "The backup is another cluster's". CHANGELOG.md: "Stored data ... open as they are".

Trigger: the stores are of 7102f34, which made no export key. That program is $CHAINWITNESS_OLDER, or else
../older/chainwitness beside $CHAINWITNESS_OLD. With --control the stores are this release's.
"""

# Open: H508
# Needs: CHAINWITNESS_OLDER
# Shows: by timing
import os
import pathlib

from harness import CONTROL, LEDGERS, NEW, main, need


def scene(f):
    if not CONTROL:
        f.program = os.environ.get("CHAINWITNESS_OLDER") or str(
            pathlib.Path(os.environ["CHAINWITNESS_OLD"]).parent.parent / "older/chainwitness"
        )
    f.boot()
    f.traffic()
    need(f.verdicts, 20, "a verdict")
    f.stop()
    f.program = NEW
    f.change_over(f.restore(*map(f.store, LEDGERS)).bundles)
    f.must("/v1/signer")
    f.operator("backup", "monday.cwb")
    f.stop()
    done = f.restore("monday.cwb", check=False)
    return (
        done.returncode != 0,
        f"expected the cluster's own backup to be restored; restore exits {done.returncode}: {done.said[:110]}",
    )


main(scene)
