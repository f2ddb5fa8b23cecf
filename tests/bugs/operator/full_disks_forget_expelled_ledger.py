"""A ledger server is expelled, with no spare. Each other ledger disk later fills for a moment, the last two together,
and then has room. The groups must carry on by themselves.

With --control nobody is expelled. With --restart those nodes are restarted, and no disk fills.
"""

# Fixed: N187

import subprocess
import sys
import time

from fleet import CONTROL, main, wait

FILLING = "ledger-1", "ledger-2", "ledger-3", "ledger-4"


def scene(f):
    disks = [f.folder(node) for node in FILLING]
    for disk in disks:
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "none", disk], check=True)
    try:
        return play(f)
    finally:
        f.stop(kill=True)
        subprocess.run(["umount", "-l", *disks])


def is_full(f, node):
    return "\nchainwitness_store_failed 1" in f.get("/metrics", f.nodes[node]["host"], 7501)[1]


def play(f):
    f.boot()
    f.traffic()
    if not CONTROL:
        f.operator("server", "expel", f.nodes["ledger-5"]["host"])
    time.sleep(4)
    assert wait(lambda: f.status()["health"] in ("healthy", "degraded"), 10)
    if "--restart" in sys.argv:
        f.stop(*FILLING)
        f.start(*FILLING)
    else:
        for together in FILLING[:1], FILLING[1:2], FILLING[2:]:
            for node in together:
                subprocess.run(["dd", "if=/dev/zero", f"of={f.folder(node)}/filler", "bs=4k"], capture_output=True)
                assert wait(lambda: is_full(f, node), 20)
            for node in together:
                (f.folder(node) / "filler").unlink()
            assert wait(lambda: not any(is_full(f, node) for node in together), 10)
            time.sleep(2)
    time.sleep(3)
    serves = wait(lambda: f.page().get("freshness", {}).get("behind") is False, 20)
    probes = [f.get("/healthz", f.nodes[node]["host"], 7501)[1].strip() for node in FILLING]
    return not serves, (
        f"verdicts are current again: {serves}; /healthz of the four: {probes}; status: {f.status()['health'][:120]}"
    )


main(scene)
