"""A small cluster with inline taps in a network namespace of its own. The script plays its links and functions.

    sender -> tagger -> link 0 -> witness -> f1 -> witness -> link 1 -> witness -> f2 -> ... -> exit -> egress

Needs root, for `unshare -n`. $CHAINWITNESS is the path of the program.
"""

import collections
import contextlib
import heapq
import itertools
import json
import os
import select
import socket
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from testbed.nodes import Nodes
from testbed.reading import findings, seconds  # noqa: F401
from testbed.script import CONTROL, PROGRAM, isolate, outcome_of  # noqa: F401
from testbed.traffic import SO_RCVBUFFORCE, checksum, fold, listen, vxlan  # noqa: F401

HOST, TAGGER, WITNESS, EXIT, LINK, FUNCTION, EGRESS = "127.0.0.1", 7100, 7200, 7300, 9000, 9100, 9200
A, B = bytes([192, 0, 2, 1]), bytes([198, 51, 100, 2])
FIN, SYN, RST, PSH, ACK = 1, 2, 4, 8, 16


def ip(proto, body, src=A, dst=B, ident=0, ttl=64, tos=0, fragment=0):
    """An Ethernet frame. Addresses of 16 bytes make it IPv6."""
    if len(src) == 16:
        return (
            b"\2\0\0\0\0\2\2\0\0\0\0\1\x86\xdd"
            + struct.pack("!IH2B", 6 << 28 | tos << 20, len(body), proto, ttl)
            + src
            + dst
            + body
        )
    head = struct.pack("!2B3H2B", 0x45, tos, 20 + len(body), ident & 0xFFFF, fragment, ttl, proto)
    return b"\2\0\0\0\0\2\2\0\0\0\0\1\x08\0" + head + checksum(head + src + dst) + src + dst + body


def pseudo(proto, size, src=A, dst=B):
    return src + dst + struct.pack("!2H", proto, size)


def udp(port, data, to=53, src=A, dst=B, **header):
    head = struct.pack("!3H", port, to, 8 + len(data))
    field = checksum(pseudo(17, 8 + len(data), src, dst) + head + data).replace(b"\0\0", b"\xff\xff")
    return ip(17, head + field + data, src, dst, **header)


def tcp(port, seq, ack, data=b"", flags=ACK, to=80, src=A, dst=B, options=b"", **header):
    head = struct.pack("!2H2I2BH", port, to, seq % 2**32, ack % 2**32, 5 + len(options) // 4 << 4, flags, 512)
    rest = b"\0\0" + options + data
    return ip(6, head + checksum(pseudo(6, 18 + len(rest), src, dst) + head + rest) + rest, src, dst, **header)


def with_header(frame, ttl=None, tos=None):
    """The IPv4 frame with another TTL or DSCP, and a right header checksum."""
    head = bytearray(frame[14:34])
    head[8], head[1], head[10:12] = head[8] if ttl is None else ttl, head[1] if tos is None else tos, b"\0\0"
    head[10:12] = checksum(bytes(head))
    return frame[:14] + bytes(head) + frame[34:]


def port_of(frame):
    return int.from_bytes(frame[34:36], "big")


class Chain:
    """`functions` has one line of settings for each. Set a hook as `chain.at["f1"] = ...` or `chain.at["link 0"]`.

    A hook gets a frame and calls `out(frame, delay=0, link=None)` for each frame that goes on. With `link`, it goes to
    the far end of that link.
    """

    def __init__(self, name, functions=("",), settings=""):
        self.name, self.functions, self.settings, self.at, self.delivered, self.vni = (
            name,
            list(functions),
            settings,
            {},
            [],
            0,
        )

    def toml(self):
        text = f'[[chain]]\ntenant = "t"\nname = "{self.name}"\nvni = {self.vni}\ntagger = "tagger"\nexit = "exit"\n'
        text += f'exit_via = "{HOST}:{LINK + 9}"\negress = "{HOST}:{EGRESS}"\n{self.settings}\n'
        for n, line in enumerate(self.functions):
            text += f'[[chain.function]]\nname = "f{n + 1}"\nwitness = "witness-{n + 1}"\nvia = "{HOST}:{LINK + n}"\n'
            text += f'address = "{HOST}:{FUNCTION + n}"\n' + line.replace("; ", "\n") + "\n"
        return text


class Rig(Nodes):
    def __init__(self, *chains):
        super().__init__()
        self.chains, self.due, self.order, self.lateness = chains, [], itertools.count(), 0.0
        self.nodes = self.processes
        for vni, chain in enumerate(chains):
            chain.vni = 100 + vni
        self.witnesses = max(2, *(len(chain.functions) for chain in chains))
        self.names = [
            "ledger",
            "gateway",
            "verifier-1",
            "verifier-2",
            "tagger",
            "exit",
            *(f"witness-{n + 1}" for n in range(self.witnesses)),
        ]

    def __enter__(self):
        self.temporary = tempfile.TemporaryDirectory()
        self.root = self.folder = self.temporary.name
        roles = {
            "ledger": "",
            "gateway": "",
            "verifier": "count = 2",
            "tagger": "",
            "witness": f"count = {self.witnesses}",
            "exit": "",
        }
        Path(self.folder, "c.toml").write_text(
            "replicas = 1\n"
            + "".join(f'[[node]]\nrole = "{role}"\n{more}\n' for role, more in roles.items())
            + '[[tenant]]\nname = "t"\n'
            + "".join(chain.toml() for chain in self.chains)
        )
        self.ports = {}
        for port in (*range(LINK, LINK + 10), *range(FUNCTION, FUNCTION + 8), EGRESS):
            self.ports[listen((HOST, port))] = port
        self.sender = socket.socket(type=socket.SOCK_DGRAM)
        try:
            self.cli("init", "c.toml")
            for node in self.names:
                self.start(node)
            for _ in range(100):
                time.sleep(0.3)
                if subprocess.run([PROGRAM, "status", "--check"], cwd=self.folder, capture_output=True).returncode == 0:
                    time.sleep(3.5)  # Taps excuse extra packets for 3 s after their logs begin.
                    self.began = time.time()
                    return self
            raise RuntimeError("the cluster did not start")
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *error):
        self.kill(*self.processes)
        for line in self.ports:
            line.close()
        self.temporary.cleanup()

    def cli(self, *words):
        done = self.execute(*words, check=False, timeout=None)
        done.check_returncode()
        return done.stdout

    def cli_aside(self, *words):
        """Does not wait, so that packets keep flowing."""
        self.nodes[next(self.order)] = subprocess.Popen([PROGRAM, *words], cwd=self.folder, stdout=subprocess.DEVNULL)

    def command(self, node):
        return [PROGRAM, "run", node, "--settings", "c.toml"]

    def pause(self, node, paused=True):
        super().pause(node) if paused else self.resume(node)

    @contextlib.contextmanager
    def stopped(self, node):
        """So that its disk holds still."""
        self.pause(node)
        os.waitpid(self.nodes[node].pid, os.WUNTRACED)
        yield
        self.pause(node, False)

    def now(self):
        return time.time() - self.began

    def later(self, when, job, *arguments):
        heapq.heappush(self.due, (when, next(self.order), job, arguments))

    def send(self, chain, frame, link=None):
        """To the tagger, or to the far end of a link."""
        self.sender.sendto(
            vxlan(chain.vni) + frame,
            (HOST, TAGGER if link is None else self.end_of(chain, link)),
        )

    def stream(self, chain, rate, start, end, make):
        """Sends make(0), make(1) and so on, evenly."""

        def step(n):
            self.send(chain, make(n))
            if start + (n + 1) / rate < end:
                self.later(start + (n + 1) / rate, step, n + 1)

        self.later(start, step, 0)

    def background(self, chain, rate, end):
        """One-packet connections, which carry the MACs."""
        self.stream(chain, rate, 0, end, lambda n: udp(30000 + n % 30000, os.urandom(24), ident=n))

    @staticmethod
    def end_of(chain, link):
        return EXIT if link == len(chain.functions) else WITNESS + 3 * link

    def run(self, until):
        while self.now() < until:
            while self.due and self.due[0][0] <= self.now():
                when, _, job, arguments = heapq.heappop(self.due)
                self.lateness = max(self.lateness, self.now() - when)
                job(*arguments)
            wait = min(0.05, self.due[0][0] - self.now()) if self.due else 0.05
            for line in select.select(list(self.ports), [], [], max(0, wait))[0]:
                for _ in range(16):
                    try:
                        self.take(line, line.recv(70000, socket.MSG_DONTWAIT))
                    except BlockingIOError:
                        break

    def take(self, line, datagram):
        port, chain = self.ports[line], self.chains[int.from_bytes(datagram[4:7], "big") - 100]
        if port == EGRESS:
            return chain.delivered.append(datagram[8:])
        if port >= FUNCTION:
            name, target = f"f{port - FUNCTION + 1}", WITNESS + 3 * (port - FUNCTION) + 1
        else:
            hop = len(chain.functions) if port == LINK + 9 else port - LINK
            name, target = f"link {hop}", EXIT if port == LINK + 9 else WITNESS + 3 * hop

        def out(frame, delay=0, link=None):
            arguments = datagram[:8] + frame, (HOST, target if link is None else self.end_of(chain, link))
            self.later(self.now() + delay, line.sendto, *arguments) if delay else line.sendto(*arguments)

        chain.at[name](datagram[8:], out) if name in chain.at else out(datagram[8:])

    def verdicts(self, chain):
        """Each has `first` and `last` too, in seconds since the run began."""
        rows = [json.loads(line) for line in self.cli("observe", chain.name, "--all", "--json").splitlines()]
        for row in rows:
            row["first"], row["last"] = (seconds(row[key]) - self.began for key in ("first_time", "last_time"))
        return rows


def outcomes(rows):
    return dict(collections.Counter(row.get("reason", row["verdict"]) for row in rows))


def need(condition, text):
    if not condition:
        raise RuntimeError(text)


def main(job):
    """`job` returns whether the fault stands."""
    isolate()
    sys.exit(outcome_of(lambda: bool(job())))
