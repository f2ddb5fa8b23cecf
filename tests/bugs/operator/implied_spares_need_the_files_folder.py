"""A cluster has implied spares, and lists another later. A restore without the set-up folder leaves the implied ones
out of its bundles. With `--flag`, so does `init` if `--data-dir` overrides the settings' folder.

With `--control` the folder is kept, and is the one that the settings name.
"""

# Fixed: N3246
# Fixed: N3246 --flag

import shutil
import sys

from fleet import CONTROL, main


def spares(bundles):
    return sorted(path.stem for path in bundles.glob("*/identities/ledger-*-spare.pem"))


def scene(f):
    flags = ("--data-dir", f.root / "other") if "--flag" in sys.argv and not CONTROL else ()
    assert len(spares(f.init(*flags))) == 5
    f.nodes["spare"] = dict(role="verifier", host="127.0.4.1")
    if "--flag" in sys.argv:
        after = spares(f.init(*flags))
    else:
        f.install(f.init())
        f.start()
        assert len(list(f.root.glob("machines/*/identities/ledger-*-spare.pem"))) == 5
        assert f.healthy()
        f.operator("backup", "all.cwb")
        f.stop()
        if not CONTROL:
            shutil.rmtree(f.setup)
        after = spares(f.restore("all.cwb"))
    return len(after) != 5, f"of five ledger machines' spares, the new bundles have {after}"


main(scene)
