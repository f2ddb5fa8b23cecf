"""`incidents --follow --last 0` is started while the machine of the first gateway that it names is down.

It must print every tampering that is saved after it was run. Control: only that gateway's process is down, so the
connection is refused at once.
"""

# Fixed: N894

import json
import socket
import time

from harness import API, CONTROL, MODIFY, lines_of, main, packet, read_all, send, thread

DEAD, CHAINS = 7990, 20


def body(cluster):
    token = cluster.add_tenant("a")
    for chain in range(CHAINS):
        cluster.add_chain("a", f"web{chain}", 100 + chain)
    if not CONTROL:  # With its queue full, it answers no SYN.
        door = socket.create_server(("127.0.0.1", DEAD), backlog=0)
        socket.create_connection(door.getsockname()).detach()
    time.sleep(3)
    altered = {6000 + 201 * chain for chain in range(CHAINS)}  # One on each chain, 0.1 s apart.
    thread(send, lambda n: packet(100 + n % CHAINS, n, act=MODIFY * (n in altered)), 2000, 12)
    time.sleep(3.8)

    def saved():
        return {each["id"] for each in read_all(token, "/v1/incidents?type=tampering", "incidents")}

    words = ["incidents", "--follow", "--json", "--last", 0, "--cursor-file", cluster.path("place")]
    pager = cluster.spawn(token, *words, ports=[DEAD, API[0]])
    out, err = lines_of(pager.stdout), lines_of(pager.stderr)
    time.sleep(0.3)
    before = saved()
    time.sleep(7)
    since = saved() - before
    assert since and pager.poll() is None
    skipped = since - {json.loads(line)["id"] for _, line in out}
    said = [line for _, line in err]
    return bool(skipped), f"it skipped {len(skipped)} of {len(since)} later tamperings, and says {said}"


main(body, gateways=1)
