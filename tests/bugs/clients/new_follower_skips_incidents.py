"""The manual's pager command is started, with no cursor file yet, while its gateway is restarting. It keeps running.

Meanwhile a packet is altered, and 30 ordinary drops follow. It must print the tampering. Control: the gateway goes down
just after the command has started.
"""

# Fixed: N520

import json
import time

from harness import CONTROL, DROP, MODIFY, lines_of, main, packet, read_all, send


def body(cluster):
    token = cluster.add_tenant("a")
    for chain in range(4):
        cluster.add_chain("a", f"web{chain}", 100 + chain)
    time.sleep(3)
    if not CONTROL:
        cluster.kill("gateway-1")
    words = ["incidents", "--follow", "--json", "--cursor-file", cluster.path("place")]
    pager = cluster.spawn(token, *words, ports=[7602])
    out, err = lines_of(pager.stdout), lines_of(pager.stderr)
    time.sleep(2)
    if CONTROL:
        cluster.kill("gateway-1")

    def make(n):
        act = MODIFY if n == 800 else DROP if 3200 <= n < 3232 else 0
        return packet(100 + n % 4, n, port=1024 + n // 4 % 8, act=act)

    send(make, 800, 6)
    time.sleep(3)
    cluster.start("gateway-1")
    time.sleep(5)
    saved = read_all(token, "/v1/incidents", "incidents")
    assert any(each["type"] == "tampering" for each in saved) and pager.poll() is None
    printed = {json.loads(line)["id"] for _, line in out}
    skipped = [each["type"] for each in saved if each["id"] not in printed]
    return bool(skipped), f"of {len(saved)} incidents since it started it skipped {skipped}, and says {err[-1][1]!r}"


main(body, gateways=1)
