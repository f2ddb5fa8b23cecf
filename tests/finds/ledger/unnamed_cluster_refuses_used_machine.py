"""N2362. A machine that ran a trial cannot join a cluster that 207f277 made.

Promise (docs/reference/install.md): "Given another cluster's bundle, a node renames its store and caches to
`*.of-CLUSTER`, and starts without them."

Trigger: the set-up folder has no `cluster` file. With $CHAINWITNESS_BEFORE that release makes the cluster. Without it,
the file is removed, since 207f277 wrote none. --control keeps it."""

# Open: N2362
# Shows: by timing
import os
import shutil

from harness import CONTROL, FRONT2, NEW, Fleet, main, wait


def scene(f):
    before = None if CONTROL else os.environ.get("CHAINWITNESS_BEFORE")
    f.program = before or NEW
    f.boot()
    f.stop()
    if not CONTROL and not before:
        (f.setup / "cluster").unlink()
    f.program = NEW
    f.start()
    assert f.healthy()

    (f.root / "trial").mkdir()
    trial = Fleet(f.root / "trial")
    for keys in trial.nodes.values():
        keys["host"] = keys["host"].replace("127.0.", "127.1.")
    trial.nodes["second"] = f.nodes["second"] = dict(role="gateway", host=FRONT2)
    try:
        trial.boot()
    finally:
        trial.stop()

    shutil.copytree(trial.folder("second"), f.folder("second"))
    for _ in range(2):  # The node asks for its bundle again.
        f.install(f.init(), "second")
        f.start("second")
        wait(lambda: f.processes["second"].poll() or f.text("/v1/chains", host=FRONT2)[0] == 200, 20)
        if f.processes["second"].poll() is None:
            assert f.healthy(), f.status()
            return False, "the gateway joined"
    return True, "expected the gateway to join; with each of two new bundles it ended: " + f.log("second")[-75:].strip()


main(scene)
