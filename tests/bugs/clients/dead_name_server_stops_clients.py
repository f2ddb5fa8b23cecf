"""The first of two name servers is down. A command, and a gateway that calls an identity provider, still connect.

Control: the second is down.
"""
# Fixed: N2629

import os
import socket
import struct
import subprocess
from pathlib import Path

from harness import CONTROL, main
from testbed.script import thread
from testbed.traffic import listen

SERVERS = ["127.0.0.2", "127.0.0.3"]


def serve_names(line):
    while True:
        query, asker = line.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        record = struct.pack("!3HIH4B", 0xC00C, 1, 1, 3600, 4, 127, 0, 0, 1) * is_ipv4
        line.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0) + question + record, asker)


def body(cluster):
    def connects(port, *words):
        came = []
        with socket.create_server(("127.0.0.1", port)) as server:
            thread(lambda: (peer := server.accept()[0], came.append(True), peer.close()))
            cluster.cli(token, *words)
        return bool(came)

    token = cluster.add_tenant("a")
    cluster.run("push", "allow", "a", "127.0.0.1", "far.test")
    files = {"resolv.conf": "".join(f"nameserver {each}\n" for each in SERVERS), "nsswitch.conf": "hosts: files dns\n"}
    for name, text in files.items():
        Path(cluster.path(name)).write_text(text)
        if os.path.exists(f"/etc/{name}"):
            subprocess.run(["mount", "--bind", cluster.path(name), f"/etc/{name}"], check=True)
    lines = [listen((address, 53)) for address in SERVERS]
    thread(serve_names, lines[not CONTROL])
    reached = [
        connects(9443, "chains", "--gateway", "https://far.test:9443"),
        connects(9444, "sign-in", "set", "https://far.test:9444", "page", "--grant", "read:sub=ann"),
    ]
    return not all(reached), f"the command, and the gateway, connected: {reached}"


main(body, ledgers=1, replicas=1, gateways=1)
