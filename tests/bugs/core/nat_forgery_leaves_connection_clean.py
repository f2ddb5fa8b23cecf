"""V112: a NAT forges a segment in one live connection, and drops a packet of another. The first connection reads
clean.

Two TCP connections of 20 packets/s each cross f1, which has `nat` and no other permission. Six times, f1 drops one of
the first connection's packets, and 200 ms later puts a segment of its own into the second. There is no fault. Each
forgery must have a finding that names the second connection, or keep its block of that time from being clean. The
control leaves out the drops. With `--may-drop` f1 may drop too, and the deeds begin once the chain is 34 s old.
"""

import os
import sys
import time

from harness import Cluster, chain, main, told
from testbed.frames import tcp
from testbed.script import CONTROL, paced

OUTER, MAY_DROP = bytes([203, 0, 113, 7]), "--may-drop" in sys.argv


def job():
    with Cluster(chain("a", ['allow = ["nat"]' + "; may_drop = true" * MAY_DROP, ""])) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 1000 50 0")
        cluster.until(28 * MAY_DROP)
        forged = []
        for n in paced(20, 26):
            phase = n % 60 if 80 <= n < 440 else None
            for port, to in ((20001, 80), (20002, 443)):
                data = os.urandom(100)
                cluster.play(("0 1", tcp(port, 100 * n, 77, data, to=to, ident=n)))
                if port == 20002 or CONTROL or phase != 20:
                    cluster.play(("2 3 4 5", tcp(port + 10000, 100 * n, 77, data, to=to, src=OUTER, ident=n)))
            if phase == 24:
                forged.append(cluster.now())
                forgery = tcp(30002, 100 * n + 100, 77, b"forged " * 5, to=443, src=OUTER, ident=9000 + n)
                cluster.play(("2 3 4 5", forgery))
        time.sleep(2)
        cluster.end_traffic()
        rows = cluster.verdicts("a")

        def is_hidden(moment):
            near = [row for row in rows if row["first"] - 0.1 <= moment <= row["last"] + 0.1]
            own = [row for row in near if row.get("src_port") == 20002]
            is_named = any(finding.get("src_port") in (20002, 30002) for row in near for finding in row["findings"])
            return own and all(row["verdict"] == "clean" for row in own) and not is_named

        hidden = sum(bool(is_hidden(moment)) for moment in forged)
        named = sorted({finding.get("src_port", 0) for row in rows for finding in row["findings"]})
        seen = f"{hidden} of {len(forged)} forgeries left their connection clean and unnamed"
        return hidden > 0, f"{seen}; [packets, sequels]: {told(rows)}; ports named: {named}"


main(job)
