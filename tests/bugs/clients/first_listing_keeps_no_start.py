"""`incidents --cursor-file` is run now and then, as by cron. Its first run finds the gateway down.

A packet is then altered, and 32 ordinary drops follow. The second run must print the tampering: "Until there is a
place, FILE.start holds when the first run began". Control: the first run has `--follow`, and is killed.
"""

# Fixed: N893

import json
import time

from harness import CONTROL, DROP, MODIFY, main, packet, read_all, send


def body(cluster):
    token = cluster.add_tenant("a")
    for chain in range(4):
        cluster.add_chain("a", f"web{chain}", 100 + chain)
    time.sleep(3)
    cluster.kill("gateway-1")
    words = ["incidents", "--json", "--cursor-file", cluster.path("place")]
    first = cluster.spawn(token, *words, *["--follow"] * CONTROL, ports=[7602])
    time.sleep(7)
    first.kill()
    cluster.start("gateway-1")

    def make(n):
        act = MODIFY if n == 800 else DROP if 3200 <= n < 3232 else 0
        return packet(100 + n % 4, n, port=1024 + n // 4 % 8, act=act)

    send(make, 800, 6)
    time.sleep(4)
    code, out, err = cluster.cli(token, *words, ports=[7602])
    saved = read_all(token, "/v1/incidents", "incidents")
    assert code == 0 and any(each["type"] == "tampering" for each in saved)
    printed = {json.loads(line)["id"] for line in out.splitlines()}
    skipped = [each["type"] for each in saved if each["id"] not in printed and each["type"] in ("tampering", "drop")]
    return bool(skipped), f"of {len(saved)} incidents it skipped {skipped}, and says {err.splitlines()[0]!r}"


main(body, gateways=1)
