"""A gateway whose clock is fast signs an export with no `until` as whole up to a time that has yet to come.

Promise (export.md): "Every block that began before `complete_until` has its verdict in the file"; (the brief): the
promises hold when clocks drift or step.
Trigger: libfaketime puts one gateway 30 s ahead. The ledger's and the taps' clocks are right. Control: all agree.
"""

# Open: N2021
# Shows: by timing

import glob
import json
import os
import time

from harness import API, CONTROL, harm, main, read_all, seconds, stamp, wait_for


def environment(node):
    if node != "gateway-1":
        return None
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    return {**os.environ, "LD_PRELOAD": library + ":libc.so.6:libstdc++.so.6", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "FAKETIME": "+0" if CONTROL else "+30"}


def body(cluster):
    since = stamp(time.time())
    token, path = cluster.tenant_with_traffic(), cluster.path("export")
    cluster.must(token, "export", "web", "--since", since, "--out", path, ports=API[:1])
    code, out, _ = cluster.cli(token, "check-export", path, "--signer", cluster.must(token, "signer"))
    print(out)
    header = json.loads(open(path).readline())["export"]
    time.sleep(5)
    harm()
    tampered = wait_for(lambda: read_all(token, "/v1/chains/web/verdicts?verdict=tampered"), 15, "the verdict")[0]
    assert tampered["sequence"] >= header["end_sequence"]
    inside = seconds(header["complete_until"] or since) - seconds(tampered["first_time"])
    return inside > 0, (f"the export checks with exit {code}; a tampered block that it lacks began {inside:.1f} s "
                        "before its complete_until")


main(body, environment=environment)
