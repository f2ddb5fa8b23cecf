"""A webhook's name has two addresses, and the first drops new connections. Only the first push should try it.

With `--control` the first refuses them.
"""

# Fixed: N3223

import pathlib
import socket
import subprocess

from harness import CONTROL, main, wait_for
from receivers import PORT, Webhook


def dropped_syns():
    names, values = (line.split() for line in pathlib.Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("ListenDrops")])


def body(cluster):
    hosts = pathlib.Path(cluster.path("hosts"))
    hosts.write_text("127.0.0.1 localhost\n::1 hooks.test\n127.0.0.1 hooks.test\n")
    subprocess.run(["mount", "--bind", hosts, "/etc/hosts"], check=True)  # In the script's own mount namespace.
    # Its queue is full, so the kernel drops each SYN.
    silent = socket.create_server(("::1", PORT), family=socket.AF_INET6, backlog=0)
    with silent, socket.create_connection(("::1", PORT), 5):
        if CONTROL:
            silent.close()
        token = cluster.add_tenant("a")
        receiver, drops = Webhook(cluster, "a", token, 1000, "hooks.test"), []
        for n in range(10):
            cluster.add_chain("a", f"c{n}", 1000 + n)
            wait_for(lambda: len(receiver.got) > n, 60, "its incident")
            drops.append(dropped_syns())
    return len(set(drops)) > 2, f"SYNs dropped after each push: {drops}"


main(body)
