"""An incident that begins just after a failover is listed in every earlier period, and in a past month's report.

Promise (api.md, Times): a period may also hold "up to about 3 s before it and 5 s after it", and a backlog only if
"the chain was behind for part of it"; (export.md): only one "within seconds of a month's end may count in both".
Trigger: the verifier restarts 15 s into a month, and a packet is altered meanwhile. libfaketime puts the ledger nodes
and gateways near a month's end, all alike. Control: no restart.
"""

# Open: N2020
# Shows: by timing

import calendar
import glob
import json
import os
import time

from harness import CONTROL, get, harm, main, wait_for

today = time.gmtime()
END = calendar.timegm((today.tm_year, today.tm_mon, 1, 0, 0, 0))
MONTH = time.strftime("%Y-%m", time.gmtime(END - 1))
AHEAD = int(END - 20 - time.time())


def environment(node):
    if not node.startswith(("ledger", "gateway")):
        return None  # Taps read the kernel's times of packets, so their dates are all of the later month.
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    return {**os.environ, "LD_PRELOAD": library + ":libc.so.6:libstdc++.so.6", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "FAKETIME": f"{AHEAD:+d}"}


def body(cluster):
    token = cluster.tenant_with_traffic()

    def tampering_in_report(name):
        print(cluster.must(token, "report", "web", "--month", MONTH, "--out", cluster.path(name)))
        report = json.loads(open(cluster.path(name)).readline())["report"]
        assert not report["shortfalls"]
        return report["incident_counts"].get("critical", {}).get("tampering", 0)

    time.sleep(max(END - time.time() - AHEAD, 0) + 15)
    assert tampering_in_report("before") == 0
    began = time.time()
    if not CONTROL:
        cluster.kill("verifier-1")
    harm()
    if not CONTROL:
        time.sleep(3)
        cluster.start("verifier-1")
    wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 20, "the incident")
    wait_for(lambda: not get(token, "/v1/incidents")["freshness"]["behind"], 20, "the chain to be current")
    until = f"until={time.time() - began + 12:.0f}s"
    listed = len(get(token, f"/v1/incidents?type=tampering&{until}")["incidents"])
    verdicts = len(get(token, f"/v1/chains/web/verdicts?verdict=tampered&{until}")["verdicts"])
    reported = tampering_in_report("after")
    return listed or reported, (f"a period that ended 12 s before the deed has {listed} tampering incidents and "
                                f"{verdicts} tampered verdicts; the past month's complete report had none, and now "
                                f"has {reported}")


main(body, environment=environment)
