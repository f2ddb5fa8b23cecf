"""N2604. The promises hold "when clocks drift or step", and "Each log is judged by the settings of its time".

The gateways' wall clocks are 2 s fast. While the verifiers are down, a function drops packets from 3 to 7 s. It is
given `may_drop` at 14 s. `--control` leaves the clocks right, and `--pause` pauses the verifiers instead.
"""

# Open: N2604
# Shows: by timing
import os
import sys
from unittest.mock import patch

from harness import CONTROL, Chain, Cluster, main, untold

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "testbed"))
from clocks import faked  # noqa: E402

VERIFIERS = ["verifier-1", "verifier-2", "spare"]


class Skewed(Cluster):
    def start(self, *nodes):
        for node in nodes:
            is_gateway = node.startswith("gateway")
            with patch.dict(os.environ, faked(FAKETIME="+0" if CONTROL else "+2") if is_gateway else {}):
                super().start(node)


def job():
    web = Chain()
    with Skewed(web, ledgers=1, replicas=1) as cluster:
        web.keys["ids"] = "may_drop = true"
        harm, heal = (cluster.pause, cluster.resume) if "--pause" in sys.argv else (cluster.kill, cluster.start)
        steps = [(2, lambda: harm(*VERIFIERS)), (14, lambda: cluster.apply(web)), (15, lambda: heal(*VERIFIERS))]
        start = web.traffic(40, 19, lambda at, n: ("drop", "ids") if 3 <= at < 7 and n % 4 == 0 else (), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
