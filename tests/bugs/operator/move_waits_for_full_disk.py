#!/usr/bin/env python3
"""An inline exit's machine dies, and the exit is started on another, whose disk is full. Its chain must follow it.
With --control the disk has room.
"""

# Fixed: N411

import subprocess
import time

from fleet import CONTROL, main


def scene(f):
    f.nodes["exit"]["host"] = "127.0.4.1"
    f.boot()
    f.stop("exit", kill=True)
    f.nodes["exit"]["host"] = "127.0.4.2"
    folder = f.folder("exit")
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2m", "none", folder], check=True)
    f.install(f.init(), "exit")
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={folder}/filler", "bs=4k"], capture_output=True)
    f.start("exit")
    time.sleep(8)
    assert f.processes["exit"].poll() is None, f.log("exit")
    f.traffic(rate=200, seconds=5)
    time.sleep(6)
    print(f.operator("status", check=False).stdout, f.operator("chain", "list", check=False).stdout)
    subprocess.run(["umount", "-l", folder])
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost"


main(scene)
