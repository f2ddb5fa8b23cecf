"""`incidents --follow --last 0` is started while its gateway is paused, which goes on a second later.

It must print every tampering that is saved after it was run: "The last N count back from when the command was run,
however late it is answered". Control: the pause is left out.
"""

# Fixed: N933

import json
import time

from harness import API, CONTROL, MODIFY, lines_of, main, packet, read_all, send, thread, wait_for
from sockets import is_connected

CHAINS = 20


def body(cluster):
    token = cluster.add_tenant("a")
    for chain in range(CHAINS):
        cluster.add_chain("a", f"web{chain}", 100 + chain)
    time.sleep(3)
    altered = {6000 + 201 * chain for chain in range(CHAINS)}  # One on each chain, 0.1 s apart.
    thread(send, lambda n: packet(100 + n % CHAINS, n, act=MODIFY * (n in altered)), 2000, 12)
    time.sleep(3.8)

    def saved():
        return {each["id"] for each in read_all(token, "/v1/incidents?type=tampering", "incidents", API[1])}

    if not CONTROL:
        cluster.pause("gateway-1")
    words = ["incidents", "--follow", "--json", "--last", 0, "--cursor-file", cluster.path("place")]
    pager = cluster.spawn(token, *words)
    out, err = lines_of(pager.stdout), lines_of(pager.stderr)
    wait_for(lambda: is_connected(pager, API[0]) or is_connected(pager, API[1]), 20, "its request")
    time.sleep(0.1)
    before = saved()
    time.sleep(0.75)
    cluster.resume("gateway-1")
    time.sleep(7)
    since = saved() - before
    assert since and pager.poll() is None
    end = time.monotonic() + 10
    while (skipped := since - {json.loads(line)["id"] for _, line in out}) and time.monotonic() < end:
        time.sleep(0.2)
    said = [line for _, line in err]
    return bool(skipped), f"it skipped {len(skipped)} of {len(since)} later tamperings, and says {said}"


main(body)
