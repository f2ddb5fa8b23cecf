"""A webhook's name has two addresses, and the first drops new connections. A chain is added every 1.3 s.

With `--control` the first refuses them.
"""

# Open: N3223
# Shows: by timing

import pathlib
import socket
import subprocess
import time

from harness import CONTROL, main, wait_for
from receivers import PORT, Webhook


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
        receiver, added = Webhook(cluster, "a", token, 1000, "hooks.test"), {}
        time.sleep(3)
        for n in range(20):
            cluster.add_chain("a", f"c{n}", 1000 + n)
            added[f"c{n}"] = time.time()
            time.sleep(1.3)
        wait_for(lambda: len(receiver.got) >= 20, 30, "all incidents")
    delays = [round(at - added[incident["chain"]], 1) for at, incident in receiver.got]
    return sum(delay > 5 for delay in delays[6:]) >= 3, f"seconds from being saved to being pushed: {delays}"


main(body)
