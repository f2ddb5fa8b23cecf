"""V904: a tenant served a file with sendfile() while another process updated it, and a link got a critical `modify`.

The packets refer to the file's page, and nothing in the chain touches them. So there must be no finding. In the control
nobody writes to the file. With `--unheld` the chain has `carries = "none"`.
"""

import os
import socket
import sys
import time

from harness import ROUTED, SERVER, beside_traffic, cluster, main, network, noise, observe
from testbed.script import CONTROL


def serve():
    time.sleep(0.5)
    with socket.create_connection((SERVER, 80)) as line, open("status", "rb") as file:
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for _ in range(1000):
            os.sendfile(line.fileno(), file.fileno(), 0, 1000)
            time.sleep(0.004)


def update():
    file = os.open("status", os.O_WRONLY)
    for count in range(0 if CONTROL else 500):
        time.sleep(0.01)
        os.pwrite(file, b"%8d" % count, 100)


def fetch():
    with socket.create_server(("", 80)) as listener:
        listener.settimeout(5)
        return len(listener.accept()[0].makefile("rb").read())


def check():
    network("router")
    with open("status", "wb") as file:
        file.write(noise(0, 1000))
    cluster(ROUTED, chain='carries = "none"' * ("--unheld" in sys.argv))
    size, _, _ = beside_traffic(("server", fetch), ("client", serve), (None, update))
    assert size == 1000 * 1000, f"{size} bytes arrived"
    seen = observe()
    return seen.findings, f"all bytes arrived, so expected no finding; {seen}"


main(check)
