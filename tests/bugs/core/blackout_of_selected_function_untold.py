"""An IPS that may drop sees only the chain's TCP. It passes that for 3 s, and then lets none of 800 packets through in
8 s. One UDP packet a second goes past it, as its selector says. No `blackout` or `all_blocked` is raised.

With `--way-back` the function has no selector, and those packets go the way back, which it does not see.
With `--control` there are none of them.
"""

import os
import sys
import time

from harness import Cluster, chain, main, outcomes, raised
from testbed.frames import tcp, udp
from testbed.script import CONTROL, paced

RATE = 100
WAY_BACK = "--way-back" in sys.argv


def job():
    settings = chain("a", ["may_drop = true" + '; select = ["tcp"]' * (not WAY_BACK)])
    if WAY_BACK:
        settings = settings.replace('"a0:tx"', '"a0:tx", "a6:tx back"').replace('"a3:tx"', '"a3:tx", "a7:tx back"')
    with Cluster(settings, witnesses=1) as cluster:
        for n in paced(RATE, 13):
            is_dead = 3 * RATE <= n < 11 * RATE
            cluster.play(("0 1" if is_dead else "0 1 2 3", tcp(40000, 20 * n, 1, os.urandom(20), to=443, ident=n)))
            if n % RATE == 0 and not CONTROL:
                other = udp(5000, os.urandom(20), ident=n)
                cluster.put("a6" if WAY_BACK else "a0", other)
                time.sleep(0.004)
                cluster.put("a7" if WAY_BACK else "a3", other)
        rows, incidents = cluster.verdicts("a"), cluster.incidents()
    assert "function_silent" in outcomes(rows) and not any(row["findings"] for row in rows), rows
    is_told = any(each["type"] == "blackout" for each in incidents)
    return not is_told, f"verdicts {outcomes(rows)}, incidents {raised(incidents)}"


main(job)
