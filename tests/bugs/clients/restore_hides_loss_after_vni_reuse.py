"""After a backup, a tenant's chain is added, has a packet altered, and is removed. Its VNI goes to another tenant.
The backup is restored. Every gateway and tap runs throughout.

The first tenant's incidents have lost the tampering, and must say `lost`. Control: the other tenant gets another VNI.
"""
# Fixed: N1037

import time

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from restores import back_up, restore

TAMPERING = "/v1/incidents?type=tampering"


def body(cluster):
    def add_other():
        try:
            cluster.add_chain("b", "shop", 101 if CONTROL else 100)
        except AssertionError:
            return False
        return True

    token = cluster.add_tenant("a")
    cluster.add_tenant("b")
    time.sleep(3)
    back_up(cluster)
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 4)
    cluster.run("chain", "remove", "web", "--tenant", "a")
    wait_for(add_other, 30, "the VNI")
    time.sleep(2)
    assert get(token, TAMPERING)["incidents"]
    restore(cluster)
    time.sleep(8)
    page = get(token, TAMPERING)
    assert not page["incidents"] and not page["freshness"]["behind"]
    return not page.get("lost"), f"`incidents` says {cluster.cli(token, 'incidents', '--type', 'tampering')[2]!r}"


main(body, gateways=1)
