#!/usr/bin/env python3
"""An edge server runs its nodes under `up`. Its disk turns read-only, and `up` is restarted. Its inline taps must
forward again, as they do under `run`. With --control the disk stays writable.
"""
# Fixed: N921

import subprocess
import time

from fleet import CONTROL, LEDGERS, main


def scene(f):
    folder = f.folder("tagger")
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
    f.install(f.init())
    f.start(*LEDGERS, "gateway")
    f.spawn("up", "up", "--data-dir", folder)
    assert f.healthy()
    time.sleep(2)
    f.stop("up")
    if not CONTROL:
        subprocess.run(["mount", "-o", "remount,ro", folder], check=True)
    f.spawn("up", "up", "--data-dir", folder)
    time.sleep(3)
    f.traffic(rate=200, seconds=3)
    time.sleep(4)
    subprocess.run(["umount", "-l", folder])
    return f.arrived < f.sent, f"{f.arrived} of {f.sent} packets arrived; {f.log('up').splitlines()[-1]}"


main(scene)
