#!/usr/bin/env python3
"""Two clusters have the same addresses. `restore` is given the first one's backup in the set-up folder of
the second. It must refuse, and leave the folder as it is.
"""
# Fixed: N512

import shutil
import time

from fleet import main


def scene(f):
    f.boot()
    f.operator("backup", "other.cwb")
    f.stop()
    shutil.rmtree(f.setup)
    shutil.rmtree(f.root / "machines")
    f.boot()
    time.sleep(1)
    f.stop()
    token = (f.setup / "operator.token").read_text()
    done = f.operator("restore", "other.cwb", "--settings", f.settings, check=False)
    return "another cluster" not in done.said or (f.setup / "operator.token").read_text() != token, done.said


main(scene)
