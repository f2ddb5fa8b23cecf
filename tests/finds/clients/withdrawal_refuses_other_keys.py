"""H701. Withdrawing one key makes a gateway refuse the tenant's other, valid keys with 401, which ends `incidents
--follow` for good.

Promise (api.md): "`--follow`: Go on. If a gateway fails, or the reader stays behind on it for 5 to 30 s, it resumes
on the next with no gap or repeat", and "After 2 s out of touch, a gateway answers 503 for a token or chain that it
does not know". Trigger: gateway-1 is cut off from group 0 for a few seconds, and the tenant withdraws an unrelated
key. Control: the same cut, no withdrawal. """

# Open: H701
# Shows: by timing
import time

from harness import API, CONTROL, ask, get, harm, lines_of, main, thread


def body(cluster):
    token = cluster.tenant_with_traffic()
    pager = cluster.must(token, "key", "add", "pager")
    cluster.must(token, "key", "add", "intern")
    follower = cluster.spawn(pager, "incidents", "--follow", "--json", "--type", "tampering")
    lines, errors = lines_of(follower.stdout), lines_of(follower.stderr)
    time.sleep(2)
    cluster.cut("gateway-1", cluster.ledgers_of(0))
    if not CONTROL:
        thread(ask, token, "DELETE", "/v1/keys/intern", None, API[1])
    statuses = []
    for _ in range(30):
        statuses.append(ask(pager, "GET", "/v1/chains/web/verdicts?last=1")[0])
        time.sleep(0.1)
    cluster.mend()
    time.sleep(5)
    harm()
    time.sleep(8)
    assert get(pager, "/v1/incidents?type=tampering", API[1])["incidents"]
    return (
        401 in statuses or not lines,
        (
            f"expected no 401 for the valid key, and its follower to print the tampering; got {statuses.count(401)} of"
            f" 30 reads refused with 401, {len(lines)} lines, and the follower's exit code"
            f" {follower.poll()} ({errors[-1][1]})"
        ),
    )


main(body, ledgers=6)
