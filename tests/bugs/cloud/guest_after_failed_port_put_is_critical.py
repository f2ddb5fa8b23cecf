"""Q34: a guest that starts after a `port put` which was saved, but not confirmed, raises a critical `inject` on an
honest link.

Server s2 cannot reach the ledger nodes for a while, but its verifier reaches it. `port put` exits 1, and `port list`
has the row as `pending`. The guest starts all the same, and pings. Then the server is back. The cluster knew that the
tap lacked the row, so the honest link must not be accused. The control puts the row before the same cut.
"""

# Open: Q34
# Shows: by timing

import time

from harness import CORE, OUTSIDE, findings, main, sh, tally
from testbed.script import CONTROL


def job(cloud):
    cloud.apply()
    time.sleep(4)
    if CONTROL:
        cloud.put("guest", "s2", "vm0", 10)
    sh(f"ip route add blackhole {CORE}", "s2"), sh("ip route add blackhole 198.18.0.2")
    said = "" if CONTROL else cloud.put("guest", "s2", "vm0", 10, check=False)
    assert CONTROL or said.returncode == 1, said.said
    cloud.container("guest", "s2", "vm0", 10)
    cloud.run("guest", "ping", "-nq", "-i", "0.005", OUTSIDE)
    time.sleep(3)
    sh(f"ip route del blackhole {CORE}", "s2"), sh("ip route del blackhole 198.18.0.2")
    cloud.port("wait", "guest", "s2", check=False)
    time.sleep(8)
    verdicts = cloud.verdicts()
    return bool(findings(verdicts)), (findings(verdicts), cloud.critical(), tally(verdicts), cloud.states())


main(job)
