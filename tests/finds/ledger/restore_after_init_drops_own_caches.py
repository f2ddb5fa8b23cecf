"""N2685. A restore in a folder where `init` has run makes nodes of 27175e74 set their own cluster's state aside.

Promise (docs/reference/backup.md): "A restore by itself changes nothing that a tap does."

The set-up folder is lost. Trigger: `init` is run before `restore --force`. With --control it is not.
$CHAINWITNESS_RELEASE is a build of 27175e74."""

import os
import shutil
import time

from harness import CONTROL, NEW, chain, main


def scene(f):
    f.program = os.environ["CHAINWITNESS_RELEASE"]
    f.boot()
    f.operator("backup", "monday.cwb")
    (f.root / "mail.toml").write_text(chain("mail", 101))
    f.operator("chain", "apply", "mail.toml")
    time.sleep(3)
    f.stop()
    f.program = NEW
    shutil.rmtree(f.setup)
    if not CONTROL:
        f.init()
    f.change_over(f.restore("monday.cwb", "--force").bundles)
    f.traffic((101,))
    f.sink.settimeout(15)
    try:
        f.sink.recv(2048)
    except TimeoutError:
        aside = len(list(f.root.glob("machines/*/state/*/*.of-*")))
        return True, f"the later chain forwards nothing; {aside} files were set aside; status: {f.status()['health']}"
    return False, "the later chain still forwards"


main(scene)
