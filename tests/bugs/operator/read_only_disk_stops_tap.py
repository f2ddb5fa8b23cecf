#!/usr/bin/env python3
"""An edge server's disk turns read-only, as ext4 does after an error, and its inline tagger restarts. Its settings
and certificate can still be read, so it must forward again. With --control the disk stays writable.
"""
# Fixed: N887

import subprocess
import time

from fleet import CONTROL, main


def scene(f):
    f.nodes["tagger"]["host"] = "127.0.4.1"
    f.tagger = ("127.0.4.1", 7100)
    folder = f.folder("tagger")
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", folder], check=True)
    f.boot()
    time.sleep(2)
    f.stop("tagger", kill=True)
    if not CONTROL:
        subprocess.run(["mount", "-o", "remount,ro", folder], check=True)
    f.start("tagger")
    time.sleep(3)
    f.traffic(rate=200, seconds=3)
    time.sleep(4)
    subprocess.run(["umount", "-l", folder])
    return f.arrived < f.sent, f"{f.arrived} of {f.sent} packets arrived; {f.log('tagger').splitlines()[-1]}"


main(scene)
