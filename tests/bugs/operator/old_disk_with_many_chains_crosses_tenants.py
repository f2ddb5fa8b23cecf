#!/usr/bin/env python3
"""An exit with 6,000 chains returns with a disk from before a VNI changed hands. The cluster is healthy and in touch,
so no packet may go to the former tenant. Each chain shortens the exit's wait for the cluster, here to nothing.
With --control it has 100 chains.
"""
# Fixed: N1073

import shutil
import socket
import time

from fleet import CONTROL, chain, main, wait


def scene(f):
    f.nodes["exit"]["host"] = "127.0.4.2"
    f.chains = f.chains.replace(":9000", ":9001")
    former = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    former.bind(("127.0.0.1", 9001))
    f.boot()
    (f.root / "more.toml").write_text("".join(chain(f"c{n}", 1000 + n) for n in range(100 if CONTROL else 6000)))
    f.operator("chain", "apply", "more.toml")
    disk, old = f.folder("exit") / "state" / "exit", f.root / "old"
    time.sleep(1)
    f.stop("exit")
    shutil.copytree(disk, old)
    f.start("exit")
    f.operator("chain", "remove", "web")
    (f.root / "new.toml").write_text('[[tenant]]\nname = "other"\n' + chain("theirs").replace("acme", "other"))
    assert wait(lambda: f.operator("chain", "apply", "new.toml", check=False).returncode == 0, 40, 1)
    f.traffic(rate=2000)
    time.sleep(3)
    assert wait(lambda: f.status()["health"].lower() in ("healthy", "degraded"), 15)
    for tries in range(1, 9):
        f.stop("exit", kill=True)
        shutil.rmtree(disk)
        shutil.copytree(old, disk)
        time.sleep(0.05)
        before = f.arrived
        f.start("exit")
        assert wait(lambda: f.arrived > before, 10, 0.02)
        leaked = 0
        try:
            while former.recv(2048):
                leaked += 1
        except BlockingIOError:
            if leaked:
                break
    return leaked > 0, f"{leaked} packets reached the former tenant in {tries} restarts"


main(scene)
