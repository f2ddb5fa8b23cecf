"""Receivers of pushed incidents, on the loopback interface. In each, `got` grows by (time, incident)."""

import contextlib
import http.server
import json
import socket
import ssl
import subprocess
import time

from harness import thread

PORT = 9443


def subscribe(cluster, tenant, token, scheme, host="127.0.0.1"):
    """Adds a destination, and returns the TLS context for its receiver."""
    key, certificate = cluster.path("receiver.key"), cluster.path("receiver.pem")
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=receiver"
    names = "subjectAltName=IP:127.0.0.1,DNS:hooks.test"
    words = [*new.split(), "-addext", names, "-keyout", key, "-out", certificate]
    subprocess.run(words, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    cluster.run("push", "allow", tenant, "127.0.0.1", "::1", "hooks.test")
    url = f"{scheme}://{host}:{PORT}"
    code, _, said = cluster.cli(token, "push", "add", "pager", url, "--receiver-ca", certificate)
    assert code == 0, said
    return context


class Syslog:
    """Reads `rate` messages a second from each connection, and closes it in order."""

    def __init__(self, cluster, tenant, token, rate):
        self.got, self.rate = [], rate
        self.server = socket.create_server(("127.0.0.1", PORT))
        self.context = subscribe(cluster, tenant, token, "syslog+tls")
        thread(self.accept)

    def accept(self):
        while True:
            thread(self.read, self.server.accept()[0])

    def read(self, plain):
        with contextlib.suppress(OSError), self.context.wrap_socket(plain, server_side=True) as line:
            with line.makefile("rb") as stream:
                length = b""
                while byte := stream.read(1):
                    length += byte
                    if byte == b" ":
                        message, length = stream.read(int(length)), b""
                        self.got.append((time.time(), json.loads(message[message.index(b"{"):])))
                        time.sleep(1 / self.rate)
            line.unwrap()


class Webhook:
    """Takes `rate` requests in each second, and answers the rest with 429. The first `refusals` get 503."""

    def __init__(self, cluster, tenant, token, rate, host="127.0.0.1", refusals=0, address="127.0.0.1"):
        got = self.got = []
        refused = []

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                incident = json.loads(self.rfile.read(int(self.headers["content-length"])))
                if len(refused) < refusals:
                    refused.append(incident)
                    return self.send_error(503)
                has_room = len(got) < rate or got[-rate][0] < time.time() - 1
                if has_room:
                    got.append((time.time(), incident))
                self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (200 if has_room else 429))

        server = http.server.ThreadingHTTPServer((address, PORT), Handler)
        server.handle_error = lambda *_: None
        server.socket = subscribe(cluster, tenant, token, "https", host).wrap_socket(server.socket, server_side=True)
        thread(server.serve_forever)


def add_chains(cluster, tenant, count):
    """Each is one `settings_changed` incident."""
    with open(cluster.path("chains.toml"), "w") as file:
        for n in range(count):
            file.write(f'[[chain]]\ntenant = "{tenant}"\nname = "c{n}"\nvni = {2000 + n}\ntagger = "tagger-1"\n')
            file.write('exit = "exit-1"\negress = "127.0.0.1:8000"\n')
            file.write('[[chain.function]]\nname = "fw"\nwitness = "witness-1"\naddress = "127.0.0.1:9000"\n')
    cluster.run("chain", "apply", file.name)
