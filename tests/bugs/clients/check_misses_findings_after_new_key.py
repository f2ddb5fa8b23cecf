"""A chain gets a new key while `chain check` watches, and packets are then altered. The check must fail.

Control: there is no new key.
"""
# Fixed: N2641

import time

from harness import CONTROL, MODIFY, main, packet, send


def body(cluster):
    cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--wait")
    cluster.background(send, lambda n: packet(100, n), 200, 60)
    time.sleep(4)
    check = cluster.spawn(cluster.operator, "chain", "check", "web", "--for", "15s")
    time.sleep(3)
    if not CONTROL:
        cluster.run("chain", "rotate-key", "web")
    time.sleep(3)
    assert check.poll() is None
    send(lambda n: packet(100, 10**6 + n, act=MODIFY), 50, 3)
    said = check.communicate(timeout=60)
    return check.returncode != 1, said


main(body, gateways=1)
