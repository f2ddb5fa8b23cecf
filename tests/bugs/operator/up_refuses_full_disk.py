"""A default cluster's disk fills, and `up` is restarted, as its unit does after a reboot or an upgrade. The inline taps
must forward again. With --control the disk has room.
"""

# Fixed: F8

import subprocess
import time

from fleet import CONTROL, chain, main, wait


def scene(f):
    f.setup.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "none", f.setup], check=True)
    try:
        f.spawn("up", "up", "--data-dir", f.setup)
        assert wait(lambda: (f.setup / "gateways").exists(), 10) and f.healthy()
        (f.root / "chain.toml").write_text(chain(tagger="tagger-1", exit="exit-1").replace("acme", "default"))
        f.operator("chain", "apply", "chain.toml")
        f.tagger = ("127.0.0.1", 7100)
        f.traffic()
        time.sleep(2)
        if not CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={f.setup}/filler", "bs=1M", "count=1100"], capture_output=True)

        def flow():
            sent, arrived = f.sent, f.arrived
            time.sleep(3)
            return f.arrived - arrived, f.sent - sent

        before = flow()
        assert before[0] > before[1] / 2
        for _ in range(3):
            f.stop("up")
            if not CONTROL:  # Whatever the stop has freed.
                subprocess.run(
                    [
                        "dd",
                        "if=/dev/zero",
                        f"of={f.setup}/filler-2",
                        "bs=4k",
                        "count=100000",
                        "oflag=append",
                        "conv=notrunc",
                    ],
                    capture_output=True,
                )
            f.spawn("up", "up", "--data-dir", f.setup)
            time.sleep(2)
        arrived, sent = flow()
        code = f.processes["up"].poll()
        return arrived < sent / 2, (
            f"{before[0]} of {before[1]} packets arrived before the restart, and {arrived} of {sent} after; `up` "
            + ("runs" if code is None else f"exited {code}: {f.log('up').splitlines()[-1].replace(str(f.root), '')}")
        )
    finally:
        f.stop()
        subprocess.run(["umount", "-l", f.setup])


main(scene)
