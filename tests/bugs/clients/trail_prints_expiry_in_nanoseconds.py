"""The trail's entry for a key that lasts 30 days has its expiry as a bare count of nanoseconds.

Control: no key is made.
"""
# Fixed: U43

import re

from harness import CONTROL, get, main


def body(cluster):
    token = cluster.add_tenant("a")
    if not CONTROL:
        code, _, error = cluster.cli(token, "key", "add", "pager", "--scope", "respond", "--expires", "30d")
        assert code == 0, error
    details = " ".join(each["details"] for each in get(token, "/v1/audit")["entries"])
    return bool(re.search(r"\b\d{16,}\b", details)), details


main(body, gateways=1)
