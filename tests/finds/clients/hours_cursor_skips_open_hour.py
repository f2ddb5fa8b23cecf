"""The cursor of `/hours` passes the hour that is still open, so a reader that goes on never sees the rest of it.

Promise (api.md, Freshness): "You have read all those verdicts once an answer's `more` is false".
Trigger: the second read passes the first one's cursor. Control: it passes none.
"""

# Open: N2023
# Shows: by timing

import time

from harness import CONTROL, get, harm, main, read_all, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    if (left := -time.time() % 3600) < 25:
        time.sleep(left + 3)
    first = wait_for(lambda: (page := get(token, "/v1/chains/web/hours"))["hours"] and page, 15, "an hour")
    harm()
    wait_for(lambda: read_all(token, "/v1/chains/web/verdicts?verdict=tampered"), 15, "the verdict")
    second = get(token, "/v1/chains/web/hours" + ("" if CONTROL else "?cursor=" + first["cursor"]))
    newest = {hour["hour"]: hour for hour in first["hours"] + second["hours"]}
    altered = sum(hour["found"]["modify"] for hour in newest.values())
    return altered != 1, (f"1 packet was altered, and the reader has {altered}, with more: {second['more']} and "
                          f"behind: {second['freshness']['behind']}")


main(body)
