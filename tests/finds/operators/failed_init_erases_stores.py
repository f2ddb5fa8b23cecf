"""N2051. Promise 5: a verdict that was shown is never lost. backup.md, of a restore: "Nothing is erased".

Trigger: on a new machine, the first `up` is refused for a typing error in the settings. The operator mends that, moves
the old stores in, runs `restore --in-place`, and starts `up`. With --move, the whole data folder's contents are moved
in, with no restore. --control: no `up` was refused first."""

# Open: N2051
# Shows: by timing
import shutil
import sys
import time

from harness import CONTROL, Receiver, Sender, main


def scene(f):
    f.write_settings()
    f.spawn("up", "up", f.settings)
    assert f.healthy(), f.log("up")
    Receiver()
    Sender().stop(after=4)
    time.sleep(3)
    shown = f.verdicts()
    assert shown
    f.stop("up")
    old = f.setup.rename(f.root / "old-disk")
    for store in old.glob("state/*/store"):
        (store / "tell-tale").touch()

    if not CONTROL:
        f.settings.write_text(f.settings.read_text().replace('tagger = "tagger"', 'tagger = "taggr"'))
        assert f.attempt("up", f.settings).returncode == 2
        f.write_settings()
    for path in list(old.glob("*" if "--move" in sys.argv else "state/*/store")):
        target = f.setup / path.relative_to(old)
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.move(path, target)
    if "--move" not in sys.argv:
        f.run("restore", "--in-place", "--settings", f.settings)
    f.spawn("up", "up", f.settings)
    healthy = f.healthy(20)
    kept = f.verdicts() if healthy else []
    stores = len(list(f.setup.rglob("tell-tale")))
    return stores < 3, (
        f"expected 3 stores and {len(shown)} verdicts; {stores} stores are left, "
        f"{sum(v in kept for v in shown)} of the verdicts can be read, and the cluster is "
        f"{'healthy' if healthy else 'down'}"
    )


main(scene)
