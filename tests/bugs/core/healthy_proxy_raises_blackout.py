"""The manual's TLS proxy ends each connection to port 443 and opens its own, and lets DNS through. It works throughout.
When the tenant makes no DNS query for 5 s, a critical `blackout` says that the proxy has stopped passing traffic.

With `--control` the queries go on.
"""

import os
import time

from harness import Cluster, chain, main, raised, told
from testbed.frames import tcp, udp
from testbed.script import CONTROL, paced

RATE = 20


def job():
    with Cluster(chain("a", ['allow = ["drop tcp port 443", "send tcp port 443"]']), witnesses=1) as cluster:
        for n in paced(RATE, 11):
            ended, opened = (tcp(port + n, n, 1, os.urandom(20), to=443, ident=n) for port in (10000, 50000))
            queries = [udp(4000 + n, os.urandom(20), ident=n)] if n < 6 * RATE or CONTROL else []
            for frame in (ended, *queries):
                cluster.put("a0", frame)
            time.sleep(0.004)
            cluster.play(("1", ended), ("2 3", opened), *(("1 2 3", query) for query in queries))
        rows, incidents = cluster.verdicts("a"), cluster.incidents()
    assert not told(rows) and sum(row["policy_sends"] for row in rows) > 8 * RATE, rows
    blackouts = [each["summary"] for each in incidents if each["type"] == "blackout"]
    return blackouts, f"blackouts {blackouts}; incidents {raised(incidents)}"


main(job)
