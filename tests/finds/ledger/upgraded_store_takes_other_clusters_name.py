"""N2360. A ledger machine that was upgraded in place gives its store to any cluster whose bundle it gets, for good.

Promise (docs/reference/install.md): "Given another cluster's bundle, a node renames its store and caches to
`*.of-CLUSTER`, and starts without them."

Trigger: the machines have had no bundle since the upgrade, so they lack `owner`. With $CHAINWITNESS_BEFORE that release
makes the cluster. Without it, `owner` is left out of the first bundles, as that release does. --control keeps it."""

# Open: N2360
# Shows: by timing
import os
import shutil
import time

from harness import CONTROL, NEW, main, need, say


def scene(f):
    before = None if CONTROL else os.environ.get("CHAINWITNESS_BEFORE")
    f.program = before or NEW
    bundles = f.init()
    for file in [] if CONTROL else bundles.glob("*/owner"):
        file.unlink()
    f.install(bundles)
    f.start()
    assert f.healthy()
    f.stop()
    f.program = NEW
    f.start()
    assert f.healthy()
    f.operator("backup", "monday.cwb")
    f.traffic()
    need(lambda: len(f.verdicts()) >= 3, 30, "verdicts")
    f.stop()

    other = f.root / "other.toml"
    other.write_text(f.settings.read_text().replace('"setup"', '"other"'))
    f.run("init", other, "--bundles", "others")
    f.install(f.root / "others", "ledger-1")
    f.start("ledger-1")
    need(lambda: not (f.state("ledger-1") / "seed").exists() or f.processes["ledger-1"].poll(), 20, "the start")
    time.sleep(1)
    f.stop()
    aside = list(f.state("ledger-1").glob("store.of-*"))
    shutil.copytree(aside[0] if aside else f.store("ledger-1"), f.root / "db1-store")
    say("alone, forced:", f.restore("db1-store", "--force", check=False).said[-200:])
    done = f.restore("monday.cwb", "db1-store", "--force", check=False)
    return done.returncode, (
        f"expected the store to be kept and to restore; it was {'' if aside else 'not '}set aside, and restore"
        f" --force exits {done.returncode}: {done.said[-120:]}"
    )


main(scene)
