"""`chainwitness chains` shows VERDICTS and LAST PACKET that are 8 s stale, with no word that it is behind.

Control: the verifier keeps running, so nothing is stale.
"""

# Fixed: N522

import time

from harness import CONTROL, get, main, packet, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 4)
    if not CONTROL:
        cluster.pause("verifier-1")
    send(lambda n: packet(100, 1000 + n), 100, 8)
    freshness = get(token, "/v1/chains")["freshness"]
    code, out, err = cluster.cli(token, "chains")
    assert code == 0 and freshness["behind"] != CONTROL
    return freshness["behind"] and "behind" not in (out + err).lower(), f"{freshness}; stdout {out!r}; stderr {err!r}"


main(body)
