"""A server gets a new address, as docs/reference/install.md says, while a guest on it pings through its chain.

"Its chains follow", so the honest guest must get no finding. With --control the server's taps are restarted from a
new bundle at the address that they had.
"""

# Fixed: V504
# Needs: cores

import shutil
import signal
import time

from harness import OUTSIDE, findings, main, sh
from testbed.script import CONTROL


def job(cloud):
    cloud.apply()
    cloud.put("guest", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    cloud.port("wait", "guest", "s2")
    cloud.run("guest", "ping", "-nq", "-i", "0.005", OUTSIDE)
    time.sleep(5)
    cloud.stop("s2", signal.SIGTERM)
    if not CONTROL:
        cloud.moved["s2"] = "198.18.0.102"
        sh("ip address add 198.18.0.102/24 dev eth0", "s2")
    cloud.write_fleet()
    cloud.cw("init", "fleet.toml", "--bundles", "new-bundles")
    shutil.copytree(f"new-bundles/{cloud.host('s2')}", f"bundles/{cloud.host('s2')}", dirs_exist_ok=True)
    cloud.start("s2")
    time.sleep(12)
    found = findings(cloud.verdicts())
    return bool(found), (found, cloud.critical(), cloud.states())


main(job)
