"""A gateway is paused in the middle of an export, and a second is healthy. "A gateway that says nothing for 3 s is
passed over for the next", so the export must end within 30 s. A proxy cuts the download short.

Control: the gateway is killed instead.
"""

# Fixed: N523

import socket
import subprocess
import time

from harness import API, CONTROL, main, packet, send, thread

PROXY = 7700


def proxy(cluster, listener):
    """Passes the first 4 KB of the answers, and has the gateway stopped. What was on its way is lost."""
    client, _ = listener.accept()
    gateway = socket.create_connection(("127.0.0.1", API[0]))
    thread(lambda: [gateway.sendall(data) for data in iter(lambda: client.recv(4096), b"")])
    passed = 0
    while passed < 4096:
        passed += client.send(gateway.recv(1024))
    (cluster.kill if CONTROL else cluster.pause)("gateway-1")
    listener.close()
    client.shutdown(socket.SHUT_RDWR) if CONTROL else time.sleep(100)


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    send(lambda n: packet(100, n, port=1000 + n % 10), 500, 5)
    time.sleep(3)
    thread(proxy, cluster, socket.create_server(("127.0.0.1", PROXY)))
    began = time.monotonic()
    try:
        words = ["export", "web", "--out", cluster.path("x")]
        code, _, err = cluster.cli(token, *words, ports=[PROXY, API[1]], timeout=30)
    except subprocess.TimeoutExpired:
        return True, "after 30 s it still waits for the silent gateway"
    return code != 0, f"exit {code} after {time.monotonic() - began:.1f} s {err}"


main(body)
