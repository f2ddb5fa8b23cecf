"""H509. Small ledger disks that fill to their reserve take the whole cluster down, and `retention` with it.

Promise (docs/operations.md, "Retention"): "Verdicts leave a tenth of the disk free, or 4 GiB if that is less. Once most
of a group's nodes are down to that, its chains fall behind, and `status`, `retention` and reads go on."

Trigger: verdicts alone fill each ledger's 60 MiB disk down to its tenth. With --control the disks have room.
"""

# Open: H509
# Shows: by timing
import os
import shutil
import subprocess
import time

from harness import CONTROL, LEDGERS, chain, main, wait


def scene(f):
    f.chains = chain(more='flows = "connection"')
    f.install(f.init())
    for node in LEDGERS:
        path = f.state(node)
        os.rename(path, f"{path}.was")
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", path], check=True)
        f.mounts.append(path)
        shutil.copytree(f"{path}.was", path, dirs_exist_ok=True)
        (path / "older-data").write_bytes(bytes(0 if CONTROL else 44 << 20))
    f.start()
    assert f.healthy()

    def free():
        return sorted(shutil.disk_usage(f.state(node)).free >> 10 for node in LEDGERS)

    f.traffic([100], 5000, 60000)
    assert wait(lambda: free()[2] < 6144, 35 if CONTROL else 110) or CONTROL, "the disks did not fill"
    f.ports = 1
    time.sleep(12)

    def works():
        return [f.ask(path, timeout=4)[0] for path in ("/v1/operator/status", "/v1/chains/web/verdicts?last=1")] + [
            f.ask("/v1/operator/retention", "PUT", {"retention": "1d"}, timeout=4)[0]
        ]

    went_on = wait(lambda: works() == [200] * 3, 15)
    return (
        not went_on,
        f"with {free()[2]} KiB free, expected status, a read and `retention` to give 200; they give {works()}",
    )


main(scene)
