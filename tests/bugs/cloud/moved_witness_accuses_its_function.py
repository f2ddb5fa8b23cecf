"""Q35: a witness that is moved to a machine which has never had its interfaces takes them for idle, and an honest
function is accused.

ports.md: "A name that the tap has never found is blind, since it may be a slip." The witness gets a new bundle for
server s2, as install.md says, while the function is still on s1. A guest pings through it. There must be no finding,
and `status` must not be healthy. The control starts the witness on s1 again, from a new bundle.
"""

# Open: Q35
# Shows: by timing

import pathlib
import shutil
import signal
import time

from harness import OUTSIDE, findings, main, tally
from testbed.script import CONTROL


def job(cloud):
    cloud.apply()
    cloud.put("guest", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    cloud.port("wait", "guest", "s2")
    cloud.run("guest", "ping", "-nq", "-i", "0.005", OUTSIDE)
    time.sleep(5)
    fleet = pathlib.Path("fleet.toml")
    if not CONTROL:
        fleet.write_text(fleet.read_text().replace('"witness", host = "198.18.0.1"', '"witness", host = "198.18.0.2"'))
    cloud.cw("init", "fleet.toml", "--bundles", "new-bundles")
    for server in ("s1", "s2"):
        cloud.stop(server, signal.SIGTERM)
        shutil.copytree(f"new-bundles/{cloud.host(server)}", f"bundles/{cloud.host(server)}", dirs_exist_ok=True)
        cloud.start(server)
    time.sleep(20)
    found = findings(verdicts := cloud.verdicts())
    return bool(found), (found, cloud.critical()[:2], tally(verdicts), cloud.cw("status", check=False).said[:200])


main(job)
