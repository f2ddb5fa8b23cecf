"""A fleet in which tenant `acme` has chain `web` on server A, and tenant `other` has chain `own` on server B. And a
small client for the calls between nodes, which uses only the bundle that `init` made for server B.
"""

import socket
import ssl
import struct

from fleet import FRONT, chain

A, B = "127.0.2.1", "127.0.2.2"
LEDGERS = {f"ledger-{n}": f"127.0.1.{n}" for n in range(1, 6)}
PULL, FIND_LEADER, SYNC = 1, 21, 60
EDITION = 6
ROLES = {"tagger": (1, 7100), "witness": (2, 7200), "exit": (3, 7300), "verifier": (4, 7400)}


def boot(fleet):
    fleet.nodes = {name: dict(role="ledger", host=host) for name, host in LEDGERS.items()}
    for side, host in ("a", A), ("b", B):
        fleet.nodes |= {f"{role}-{side}": dict(role=role, host=host) for role in ("tagger", "exit", "verifier")}
    fleet.nodes["gateway"] = dict(role="gateway", host=FRONT)
    own = chain("own", 200, "tagger-b", "exit-b").replace("acme", "other")
    fleet.chains = '[[tenant]]\nname = "other"\n' + chain("web", 100, "tagger-a", "exit-a") + own
    fleet.boot()


def varint(number):
    out = bytearray()
    while number > 127:
        out.append(number & 127 | 128)
        number >>= 7
    return bytes(out + bytes([number]))


def text(data):
    return varint(len(data)) + data


def message(**fields):
    """Protobuf. f3=7 is field 3, x2=7 a fixed64, and a list a repeated field."""
    out = []
    for key, values in fields.items():
        number = int(key[1:])
        for value in values if isinstance(values, list) else [values]:
            value = value.encode() if isinstance(value, str) else value
            out.append(
                varint(number << 3 | 1) + struct.pack("<Q", value)
                if key[0] == "x"
                else (
                    varint(number << 3 | 2) + text(value)
                    if isinstance(value, bytes)
                    else varint(number << 3) + varint(value)
                )
            )
    return b"".join(out)


def spec(role, more=b""):
    """Server B's node of that role, as it describes itself."""
    number, port = ROLES[role]
    tap = {} if role == "verifier" else {"f5": f"{B}:{port}"}
    return message(f1=f"{role}-b", f2=number, f3=B, f4=f"{B}:{port}", **tap) + more


class Refused(Exception):
    pass


class Link:
    """A connection to a node, under server B's certificate."""

    def __init__(self, rig, host, port=7500, timeout=10):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(next(p for p in rig.folder("exit-b").rglob("*.pem") if "PRIVATE KEY" in p.read_text()))
        context.set_alpn_protocols([f"chainwitness/{EDITION}"])
        self.line, self.calls = context.wrap_socket(socket.create_connection((host, port), timeout)), 0

    def send(self, method, body, answered=True):
        self.calls += 1
        self.line.sendall(struct.pack("<IIBB", len(body), self.calls if answered else 0, 0, method) + body)

    def take(self, size):
        data = bytearray()
        while len(data) < size:
            part = self.line.recv(min(size - len(data), 1 << 20))
            if not part:
                raise ConnectionError("closed")
            data += part
        return bytes(data)

    def answer(self):
        size, _, kind, _ = struct.unpack("<IIBB", self.take(10))
        body = self.take(size)
        if kind == 2:
            raise Refused(body[1:].decode(errors="replace"))
        return body

    def call(self, method, body):
        self.send(method, body)
        return self.answer()
