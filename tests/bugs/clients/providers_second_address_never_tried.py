"""An identity provider's name has two addresses, and the first is silent. The gateway must try the second.

Control: the first refuses connections.
"""
# Fixed: P23

import socket
import subprocess
from pathlib import Path

from harness import CONTROL, main
from testbed.script import thread

PORT = 9444


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.run("push", "allow", "a", "127.0.0.0/8", "far.test")
    Path(cluster.path("hosts")).write_text("127.0.0.1 localhost\n127.0.0.2 far.test\n127.0.0.3 far.test\n")
    subprocess.run(["mount", "--bind", cluster.path("hosts"), "/etc/hosts"], check=True)
    first, second = (found[4][0] for found in socket.getaddrinfo("far.test", PORT, type=socket.SOCK_STREAM))
    if not CONTROL:
        rules = f"add chain ip t in {{ type filter hook input priority 0; }}; add rule ip t in ip daddr {first} drop"
        subprocess.run(["nft", f"add table ip t; {rules}"], check=True)
    came = []
    with socket.create_server((second, PORT)) as server:
        thread(lambda: (peer := server.accept()[0], came.append(True), peer.close()))
        cluster.cli(token, "sign-in", "set", f"https://far.test:{PORT}", "page", "--grant", "read:sub=ann")
    return not came, f"the gateway reached the second address: {bool(came)}"


main(body, ledgers=1, replicas=1, gateways=1)
