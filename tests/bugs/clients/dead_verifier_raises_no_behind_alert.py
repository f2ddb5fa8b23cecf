"""The only verifier is killed, and its chain carries packets for 20 s. `status` says that it has no verifier.

`VerdictsBehind`, the critical alert, must have cause to fire. Control: the exit is killed instead.
"""
# Fixed: N1041

import re
import time
import urllib.request

from harness import CONTROL, get, main, packet, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    cluster.kill("exit-1" if CONTROL else "verifier-1")
    send(lambda n: packet(100, n), 100, 20)
    assert get(token, "/v1/chains")["freshness"]["behind"]
    ports = [7101, 7201, 7401 if CONTROL else 7301, 7501, 7504, 7507, 7601]
    metrics = "".join(urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode() for port in ports)
    counts = re.findall(r"^chainwitness_chains_behind (\S+)$", metrics, re.MULTILINE)
    return not any(map(float, counts)), f"the tenant is 20 s behind, and `chains_behind` is {counts}"


main(body, gateways=1)
