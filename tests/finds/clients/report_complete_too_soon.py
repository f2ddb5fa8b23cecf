"""H719. A gateway whose clock is two minutes fast signs a month's report as complete before the month is over, and
later tampering is not in it.

Promise (export.md): `shortfalls` says "Why it is `INCOMPLETE`: the month is not over"; (the brief): the promises
hold when clocks drift or step. Trigger: libfaketime puts the ledger nodes and gateways a minute before a month's
end, and gateway-1 two minutes later. Control: all clocks agree. """

# Open: H719
# Shows: by timing
import calendar
import glob

import json
import os
import time

from harness import API, CONTROL, harm, main, stamp

today = time.gmtime()
MONTH, END = time.strftime("%Y-%m", today), calendar.timegm(
    (today.tm_year + today.tm_mon // 12, today.tm_mon % 12 + 1, 1, 0, 0, 0)
)
AHEAD = int(END - 60 - time.time())


def environment(node):
    if not node.startswith(("ledger", "gateway")):
        return None  # Taps read the kernel's times of packets, which libfaketime does not move.
    return {
        **os.environ,
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0] + ":libc.so.6:libstdc++.so.6",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME": f"{AHEAD + (120 if node == 'gateway-1' and not CONTROL else 0):+d}",
    }


def body(cluster):
    token = cluster.tenant_with_traffic()
    signer = cluster.must(token, "signer")

    def make(name, port, *words):
        cluster.must(token, *words, "--out", cluster.path(name), ports=[port])
        code, out, _ = cluster.cli(token, "check-export", cluster.path(name), "--signer", signer)
        print(out)
        return code, json.loads(open(cluster.path(name)).readline())

    code, early = make("early", API[0], "report", "web", "--month", MONTH)
    export_code, _ = make("export", API[0], "export", "web", "--until", stamp(END))
    harm()
    assert time.time() + AHEAD < END - 10
    time.sleep(END + 6 - time.time() - AHEAD)
    late_code, late = make("late", API[1], "report", "web", "--month", MONTH)
    assert late_code == 0 and late["report"]["sum"]["found"]["modify"] == 1
    return (
        code == 0,
        (
            f"expected INCOMPLETE (3) before the month's end; the report checked with {code} and"
            f" {early['report']['sum']['found']['modify']} altered packets, the same gateway's export with"
            f" {export_code}, and the month's true report has 1"
        ),
    )


main(body, environment=environment)
