"""A webhook's name has two addresses, and the server at the first hangs. The name server rotates its answers.

There is one gateway. With `--control` the name server keeps their order.
"""

# Fixed: N3227

import os
import pathlib
import socket
import struct
import subprocess
import time

from harness import CONTROL, main, thread
from receivers import PORT, Webhook, add_chains
from testbed.script import wait
from testbed.traffic import listen


def serve_names(line):
    hosts = [2, 3]
    while True:
        query, asker = line.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-4:-2] == b"\0\1"
        records = [struct.pack("!3HIH4B", 0xC00C, 1, 1, 3600, 4, 127, 0, 0, host) for host in hosts if is_ipv4]
        line.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, len(records), 0, 0) + question + b"".join(records), asker)
        if is_ipv4 and not CONTROL:
            hosts.reverse()


def body(cluster):
    for name, text in {"resolv.conf": "nameserver 127.0.0.1\n", "nsswitch.conf": "hosts: files dns\n"}.items():
        pathlib.Path(cluster.path(name)).write_text(text)
        if os.path.exists(f"/etc/{name}"):  # In the script's own mount namespace.
            subprocess.run(["mount", "--bind", cluster.path(name), f"/etc/{name}"], check=True)
    token = cluster.add_tenant("a")
    thread(serve_names, listen(("127.0.0.1", 53)))
    receiver = Webhook(cluster, "a", token, 1000, "hooks.test", address="127.0.0.3")
    hung, held = socket.create_server(("127.0.0.2", PORT)), []
    thread(lambda: [held.append(line) for line in iter(hung.accept, None)])
    cluster.run("push", "allow", "a", "127.0.0.0/24", "hooks.test")
    time.sleep(3)
    began = time.time()
    add_chains(cluster, "a", 1)
    came = wait(lambda: receiver.got, 80)
    seen = f"the sound server got {len(came)} incidents in {time.time() - began:.0f} s"
    return not came, f"{seen}, and the hung one {len(held)} connections"


main(body, gateways=1)
