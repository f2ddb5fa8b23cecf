"""The only verifier is being drained, and a chain is added. It carries packets for 25 s and gets no verifier.

Its tenant is behind, so `VerdictsBehind` or `NodeUnhealthy` must have cause to fire. Control: there is no drain.
"""
# Fixed: N900

import re
import subprocess
import time
import urllib.request

from harness import CONTROL, PROGRAM, get, main, packet, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "old", 101)
    time.sleep(3)
    if not CONTROL:
        cluster.others.append(subprocess.Popen([PROGRAM, "node", "drain", "verifier-1", "--data-dir", cluster.data]))
    time.sleep(3)
    cluster.add_chain("a", "web", 100)
    send(lambda n: packet(100, n), 200, 25)
    behind = get(token, "/v1/chains")["freshness"]["behind"]
    ports = [7101, 7201, 7301, 7401, 7501, 7504, 7507, 7601]
    metrics = "".join(urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode() for port in ports)
    causes = re.findall(r"^chainwitness_(?:chains_behind [1-9].*|healthy\S* 0)$", metrics, re.MULTILINE)
    return behind and not causes, f"the tenant is behind: {behind}; metrics that would raise an alert: {causes}"


main(body, gateways=1)
