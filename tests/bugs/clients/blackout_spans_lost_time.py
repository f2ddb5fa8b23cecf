"""The firewall blocks a scan of 25 packets in 0.25 s. It then passes 100 packets/s for 32 s, but their verdicts are
lost: the verifier is down, and the tagger restarts. With --restore a restore loses them. Then it blocks one probe.

There was no blackout. Control: nothing is lost.
"""

# Fixed: N1031

import sys
import time

from harness import CONTROL, DROP, get, main, packet, send
from restores import back_up, restore

RESTORE = "--restore" in sys.argv


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--may-drop", "fw")
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 1)
    time.sleep(2)
    send(lambda n: packet(100, 1000 + n, port=2000 + n, act=DROP), 100, 0.25)
    time.sleep(3)
    back_up(cluster) if RESTORE else cluster.kill("verifier-1")
    send(lambda n: packet(100, 2000 + n), 100, 32)
    if RESTORE and not CONTROL:
        token = restore(cluster)
    if not RESTORE:
        if not CONTROL:
            cluster.kill("tagger-1")
            cluster.start("tagger-1")
        cluster.start("verifier-1")
        cluster.wait_healthy()
    time.sleep(4)
    send(lambda n: packet(100, 9000, port=23, act=DROP), 1, 1)
    time.sleep(11)
    told = get(token, "/v1/incidents")["incidents"]
    return any(each["type"] == "blackout" for each in told), str([each["summary"] for each in told])


main(body, gateways=1)
