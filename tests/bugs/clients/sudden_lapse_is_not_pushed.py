"""One altered packet is pushed and acknowledged. Then 500 are altered each second for 20 s, and nothing is pushed.

With `--control` one more packet is altered between the acknowledgement and the rest.
"""

# Fixed: N2823

import time

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for
from receivers import Webhook


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 2000, 120)
    receiver = Webhook(cluster, "a", token, 1000)

    def pushed():
        return [incident for _, incident in receiver.got if incident["type"] == "tampering"]

    def alter(base, rate, seconds):
        send(lambda n: packet(1000, (base << 40) + n, act=MODIFY), rate, seconds)

    time.sleep(2)
    alter(1, 1, 1)
    id = wait_for(pushed, 20, "the first push")[0]["id"]
    assert cluster.cli(token, "acknowledge", id, "One packet")[0] == 0
    if CONTROL:
        alter(2, 1, 1)
    time.sleep(6)
    alter(3, 500, 20)
    time.sleep(8)
    last = get(token, f"/v1/incidents?id={id}")["incidents"][0]
    assert "acknowledged" not in last, last
    own = [incident["summary"].split(" (")[0] for incident in pushed() if incident["id"] == id]
    return len(own) == 1, f"it ended unacknowledged as '{last['summary'].split(' (')[0]}', and was pushed as {own}"


main(body)
