"""A gateway that is cut off from group 0 signs a month's report as complete without a change of settings.

Promise (export.md): `settings_changes` holds "Each change in the month", or the report is `INCOMPLETE`.
Trigger: one gateway loses group 0, and the provider then lets the function drop. libfaketime puts the ledger nodes and
gateways near a month's end, all alike. Control: no cut.
"""

# Open: N2029
# Shows: by timing

import calendar
import glob
import json
import os
import time

from harness import API, CONTROL, ask, get, main

today = time.gmtime()
END = calendar.timegm((today.tm_year + today.tm_mon // 12, today.tm_mon % 12 + 1, 1, 0, 0, 0))
MONTH, AHEAD = time.strftime("%Y-%m", today), int(END - 35 - time.time())


def environment(node):
    if not node.startswith(("ledger", "gateway")):
        return None  # Taps read the kernel's times of packets, which libfaketime does not move.
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    return {**os.environ, "LD_PRELOAD": library + ":libc.so.6:libstdc++.so.6", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "FAKETIME": f"{AHEAD:+d}"}


def body(cluster):
    token = cluster.tenant_with_traffic()
    signer = cluster.must(token, "signer")

    def report(port):
        path = cluster.path(str(port))
        if cluster.cli(token, "report", "web", "--month", MONTH, "--out", path, ports=[port])[0] != 0:
            return None, []
        changes = json.loads(open(path).readline())["report"]["settings_changes"]
        return cluster.cli(token, "check-export", path, "--signer", signer)[0], [one["summary"] for one in changes]

    assert not set(cluster.ledgers_of(0)) & set(cluster.ledgers_of(1))
    if not CONTROL:
        cluster.cut("gateway-2", cluster.ledgers_of(0))
    listed = get(cluster.operator, "/v1/operator/chains")["chains"][0]
    spec = listed.get("spec", listed)
    spec["functions"][0]["may_drop"] = True
    assert ask(cluster.operator, "POST", "/v1/operator/apply", {"chains": [spec]})[0] == 200
    assert time.time() + AHEAD < END - 3
    time.sleep(END + 7 - time.time() - AHEAD)
    (true_code, true_changes), (code, changes) = report(API[0]), report(API[1])
    assert true_code == 0 and len(true_changes) == 2
    return code == 0 and changes != true_changes, (f"the month had {true_changes}; gateway-2's report has {changes}, "
                                                   f"and checks with exit {code}")


main(body, ledgers=6, environment=environment)
