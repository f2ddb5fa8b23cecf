"""A pager runs `incidents --chain web --follow`. A restore loses that chain, and the operator adds it again.

A packet is then altered. The follower must tell it, or fail, or say that it is behind.
Control: the chain is added before the backup.
"""
# Fixed: N1033

import time

from harness import CONTROL, MODIFY, get, lines_of, main, packet, send, wait_for
from restores import back_up, restore


def body(cluster):
    token = cluster.add_tenant("a")
    if CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(3)
    back_up(cluster)
    if not CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(2)
    follower = cluster.spawn(token, "incidents", "--chain", "web", "--follow", "--cursor-file", cluster.path("place"))
    out, err = lines_of(follower.stdout), lines_of(follower.stderr)
    send(lambda n: packet(100, n), 100, 3)
    token = restore(cluster)
    time.sleep(4)
    if not CONTROL:
        cluster.add_chain("a", "web", 100)
    time.sleep(5)
    send(lambda n: packet(100, 1000 + n, act=MODIFY * (n == 200)), 100, 4)
    wait_for(lambda: get(token, "/v1/incidents?type=tampering&chain=web")["incidents"], 10, "the finding")
    time.sleep(8)
    told, notices = [line for _, line in out], [line for _, line in err if not line.startswith("note")]
    deaf = not any("tampering" in line for line in told) and follower.poll() is None and "current" in notices[-1]
    return deaf, f"the follower told {told}; its notices: {notices}; its exit code: {follower.poll()}"


main(body, gateways=1)
