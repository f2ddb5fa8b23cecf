"""N8002. chains.md: a new path leaves about 3 s on either side unknown. api.md: idle time is left out of `watched`.

A chain carries honest traffic for 5 s, and is then idle for 15 s, with no fault. It then gets a `select`. The record
of that change must not reach back over the idle time. With `--control` the traffic goes on until the change.
It belongs in tests/bugs/history.
"""

import json
import time

from harness import CONTROL, Chain, Cluster, fetch, main, seconds, show


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        start = web.traffic(50, 20 if CONTROL else 5)
        time.sleep(max(0, start + 20 - time.time()))
        web.keys["chain"] = 'select = ["not vrrp"]'
        cluster.apply(web)
        show(verdicts := cluster.verdicts(web), start)
        token = (cluster.root / "data/tenants/acme.token").read_text().strip()
        hours = json.loads(fetch(token, "/v1/chains/web/hours", cluster.ports["gateway-1"] + 2)[1])["hours"]
    records = [verdict for verdict in verdicts if verdict["range"][1] is None]
    assert records, "the change left no record"
    longest = max(seconds(record["last_time"]) - seconds(record["first_time"]) for record in records)
    totals = [{key: hour["total"][key] for key in ("packet_coverage", "watched", "coverage")} for hour in hours]
    return longest > 7, f"the record spans {longest:.1f} s; the hours say {totals}"


main(job)
