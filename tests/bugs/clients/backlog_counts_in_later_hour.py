"""A packet is altered just before the hour, while the verifier is down. It is counted in the next hour.

Control: the verifier stays up. Needs libfaketime.
"""
# Open: U21
# Shows: by timing

import time

from clocks import restart_on_clock
from harness import CONTROL, MODIFY, get, main, packet, read_all, seconds, send, wait_for


def body(cluster):
    def harmed_hours():
        return [each for each in get(token, "/v1/chains/web/hours")["hours"] if each["found"]["modify"]]

    turn = int(time.time()) + 30
    ahead = -turn % 3600
    # libfaketime does not move the kernel's stamps on packets, by which the later taps time them.
    restart_on_clock(cluster, [node for node in cluster.nodes if not node.startswith(("witness", "exit"))], ahead)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(4)
    if not CONTROL:
        cluster.kill("verifier-1")
    send(lambda n: packet(100, n, act=MODIFY * (n == 100)), 100, 2)
    time.sleep(max(0, turn + 1 - time.time()))
    if not CONTROL:
        cluster.start("verifier-1")
    blocks = wait_for(lambda: read_all(token, "/v1/chains/web/verdicts?verdict=tampered"), 30, "the verdict")
    assert len(blocks) == 1, blocks
    block, hour = blocks[0], wait_for(harmed_hours, 20, "its hour")[0]
    return seconds(hour["hour"]) > seconds(block["last_time"]), f"{block['last_time']} counts in {hour['hour']}"


main(body, gateways=1)
