"""The first of two gateways is behind a proxy, which answers 502 once that gateway is killed. No command moves on.

With `--control` the proxy answers 503.
"""

# Fixed: N3228

import contextlib
import socket

from harness import API, CONTROL, MODIFY, lines_of, main, packet, send, thread
from testbed.script import wait

PROXY = 8602
REFUSAL = b"HTTP/1.1 %d X\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % (503 if CONTROL else 502)


def copy(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def relay(client):
    with client, contextlib.suppress(OSError):
        try:
            gateway = socket.create_connection(("127.0.0.1", API[0]))
        except ConnectionRefusedError:
            client.recv(65536)
            return client.sendall(REFUSAL)
        with gateway:
            thread(copy, client, gateway)
            copy(gateway, client)


def body(cluster):
    server, ports = socket.create_server(("127.0.0.1", PROXY)), [PROXY, API[1]]
    thread(lambda: [thread(relay, client) for client, _ in iter(server.accept, None)])
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 200, 150)
    assert cluster.cli(token, "incidents", ports=[PROXY])[0] == 0
    cluster.kill("gateway-1")
    lines = lines_of(cluster.spawn(token, "incidents", "--follow", ports=ports).stdout)
    send(lambda n: packet(1000, 1 << 40, act=MODIFY), 1, 1)
    told = bool(wait(lambda: any("tampering" in line for _, line in lines), 60))
    commands = ["incidents", "observe", "key list", "key add pager"]
    codes = {words: cluster.cli(token, *words.split(), ports=ports, timeout=20)[0] for words in commands}
    assert "tampering" in cluster.cli(token, "incidents", ports=API[1:])[1]
    return not told or any(codes.values()), f"the follower told of the tampering within 60 s: {told}; exits: {codes}"


main(body)
