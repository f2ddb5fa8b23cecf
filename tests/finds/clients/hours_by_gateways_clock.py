"""`hours --since 1h` goes by wall clocks, so a wrong one hides the last hour's tampering, under the word `current`.

Promise (api.md, Times): "The ledger counts that time on its own clock, so a wrong wall clock hides nothing from
`since=5m`", and "Every gateway gives the same answers"; (the brief): the promises hold when clocks drift or step.
Trigger: libfaketime puts one gateway two hours ahead, or with --ledgers the ledger nodes two hours back.
Control: all clocks agree.
"""

# Open: N2022
# Shows: by timing

import glob
import json
import os
import sys

from harness import API, CONTROL, harm, main, read_all, wait_for

WRONG, BY = ("ledger", "-7200") if "--ledgers" in sys.argv else ("gateway-1", "+7200")


def environment(node):
    if not node.startswith(WRONG):
        return None
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    return {**os.environ, "LD_PRELOAD": library + ":libc.so.6:libstdc++.so.6", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "FAKETIME": "+0" if CONTROL else BY}


def body(cluster):
    token = cluster.tenant_with_traffic()
    harm()
    wait_for(lambda: read_all(token, "/v1/chains/web/verdicts?verdict=tampered&since=1h"), 15, "the verdict")
    code, out, err = cluster.cli(token, "hours", "web", "--since", "1h", "--json", ports=API[:1])
    assert code == 0, err
    altered = sum(json.loads(line)["found"]["modify"] for line in out.splitlines())
    return altered != 1, f"the last hour's verdicts have 1 altered packet, and its hours {altered}; stderr: {err!r}"


main(body, environment=environment)
