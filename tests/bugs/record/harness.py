"""A small cluster in a network namespace and a temporary folder of its own, with one chain, `web`, and made-up traffic.

The script plays the links and the functions. Needs root, for `unshare -n`. $CHAINWITNESS is the path of the program.
"""

import json
import socket
import subprocess
import sys
import tempfile
import time

from testbed import frames
from testbed.frames import port_of  # noqa: F401
from testbed.nodes import Nodes
from testbed.reading import complete_verdicts, request, seconds  # noqa: F401
from testbed.script import CONTROL, PROGRAM, isolate, outcome_of, paced, shell, thread  # noqa: F401
from testbed.traffic import listen, vxlan

RAW = dict(family=socket.AF_PACKET, kind=socket.SOCK_RAW)
VXLAN = vxlan(100)
API, TAGGER, WITNESS, FUNCTION, EGRESS = 7602, 7100, 7200, 9000, 9100


def main(job):
    """`job` returns whether the fault stands, and what it saw."""
    isolate()
    shell("sysctl", "-w", "net.ipv6.conf.default.disable_ipv6=1")
    sys.exit(outcome_of(job))


def udp(source, port, payload):
    return frames.udp(port, payload, **frames.towards_points(source))


class Cluster(Nodes):
    """`functions` maps each name to its settings. In the kernel, every point is a veth device."""

    wait_for = ["status", "--check"]

    def __init__(self, functions, kernel, prefix=lambda node: []):
        super().__init__()
        self.functions, self.kernel, self.prefix = functions, kernel, prefix
        self.act = lambda place, frame: [frame]  # What a link (`tagger>firewall`) or a function makes of a frame.
        self.delivered, self.sockets = [], {}
        names = ["tagger", *functions, "exit"]
        self.links = [f"{a}>{b}" for a, b in zip(names, names[1:])]
        self.nodes = [
            "ledger-1",
            "ledger-2",
            "ledger-3",
            "verifier-1",
            "verifier-2",
            "gateway",
            "tagger",
            "exit",
            *(f"witness-{n + 1}" for n in range(len(functions))),
        ]
        self.points = ["entry", *(f"{name}-{side}" for name in functions for side in ("in", "out")), "leaving"]

    def settings(self):
        text = 'data_dir = "data"\nreplicas = 3\n[[tenant]]\nname = "acme"\n'
        for role, count in (
            ("ledger", 3),
            ("verifier", 2),
            ("gateway", 0),
            ("tagger", 0),
            ("exit", 0),
            ("witness", len(self.functions) or None),
        ):
            text += f'[[node]]\nrole = "{role}"\n' + f"count = {count}\n" * bool(count) if count is not None else ""
        text += '[[chain]]\ntenant = "acme"\nname = "web"\nvni = 100\ntagger = "tagger"\nexit = "exit"\n'
        text += (
            'tagger_at = ["entry:rx"]\nexit_at = ["leaving:rx"]\n'
            if self.kernel
            else f'egress = "127.0.0.1:{EGRESS}"\n'
        )
        for n, (name, keys) in enumerate(self.functions.items()):
            text += f'[[chain.function]]\nname = "{name}"\nwitness = "witness-{n + 1}"\n{keys}\n'
            text += (
                f'enters = ["{name}-in:rx"]\nleaves = ["{name}-out:rx"]\n'
                if self.kernel
                else f'address = "127.0.0.1:{FUNCTION + n}"\n'
            )
        return text

    def __enter__(self):
        self.folder = tempfile.TemporaryDirectory()
        self.root = self.folder.name
        self.file, self.data = f"{self.root}/cluster.toml", f"{self.root}/data"
        try:
            with open(self.file, "w") as file:
                file.write(self.settings())
            self.lay_wires()
            shell(PROGRAM, "init", self.file)
            self.start(*self.nodes)
            deadline = time.time() + 30
            while subprocess.run([PROGRAM, *self.wait_for, "--data-dir", self.data], capture_output=True).returncode:
                assert time.time() < deadline, "the cluster did not start"
                time.sleep(0.3)
            time.sleep(4)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *error):
        self.kill(*self.processes)
        self.folder.cleanup()

    def lay_wires(self):
        def after_tagger(line):
            while True:
                self.carry(line.recv(65536), 0)

        def function(line, name):
            while True:
                for frame in self.act(name, line.recv(65536)[8:]):
                    self.let_out(name, frame)

        def egress(line):
            while True:
                self.delivered.append(line.recv(65536)[8:])

        if self.kernel:
            for point in self.points:
                shell(
                    "ip",
                    "link",
                    "add",
                    point,
                    "up",
                    "mtu",
                    9000,
                    "address",
                    "02:00:00:00:00:01",
                    "type",
                    "veth",
                    "peer",
                    "name",
                    f"{point}.x",
                    "mtu",
                    9000,
                )
                shell("ip", "link", "set", f"{point}.x", "up")
                self.sockets[point] = listen((f"{point}.x", 0), **RAW)
            thread(after_tagger, listen(("entry", 0x0800), **RAW))
        else:
            self.sockets["entry"] = listen(("127.0.0.1", 0))
            thread(egress, listen(("127.0.0.1", EGRESS)))
            for n, name in enumerate(self.functions):
                self.sockets[name] = listen(("127.0.0.1", FUNCTION + n))
                thread(function, self.sockets[name], name)

    def carry(self, frame, hop):
        """In the kernel: takes a frame over a link or a function, past the next point, and on to the end."""
        if hop == len(self.points) - 1:
            return self.delivered.append(frame)
        for each in self.act(list(self.functions)[hop // 2] if hop % 2 else self.links[hop // 2], frame):
            self.sockets[self.points[hop + 1]].send(each)
            self.carry(each, hop + 1)

    def let_out(self, function, frame):
        n = list(self.functions).index(function)
        if self.kernel:
            self.sockets[f"{function}-out"].send(frame)
            self.carry(frame, 2 * n + 2)
        else:
            self.sockets[function].sendto(VXLAN + frame, ("127.0.0.1", WITNESS + 3 * n + 1))

    def send(self, frame):
        line = self.sockets["entry"]
        line.send(frame) if self.kernel else line.sendto(VXLAN + frame, ("127.0.0.1", TAGGER))

    def command(self, node):
        return [*self.prefix(node), PROGRAM, "run", node, "--settings", self.file]

    def run(self, *words):
        return self.execute(*words, "--data-dir", self.data).stdout

    def get(self, path):
        with open(f"{self.data}/tenants/acme.token") as token:
            answer = request(token.read().strip(), path, API, timeout=20)
        assert answer.status == 200, answer.read()
        return json.load(answer)

    def verdicts(self):
        return complete_verdicts(lambda: self.get("/v1/chains/web/verdicts?limit=10000"))
