"""A cluster whose chains have several instances at each stage, and change while they run. Its taps are in the kernel.

The script plays the links and the functions: every point is a veth device that it sends to. Needs root.
$CHAINWITNESS is the program. Servers: e1 and e2 (tagger-N, exit-N, verifier-N), w1 to w4 (witness-N), the ledger
nodes (the first with `spare`), and two gateways.
"""

import itertools
import json
import os
import socket
import struct
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from testbed import frames
from testbed.nodes import Nodes
from testbed.reading import complete_verdicts, fetch, seconds
from testbed.script import CONTROL, PROGRAM, isolate, outcome_of, shell, thread, wait  # noqa: F401
from testbed.traffic import listen

VERBOSE = "-v" in sys.argv
RAW = dict(family=socket.AF_PACKET, kind=socket.SOCK_RAW)


def main(job):
    """`job` returns whether the fault stands, and what it saw."""
    isolate()
    sys.setswitchinterval(0.0005)
    shell("sysctl", "-w", "net.ipv6.conf.default.disable_ipv6=1")
    shell("nft", 'table ip quiet { chain in { type filter hook prerouting priority -300; iifname != "lo" drop; }; }')
    os._exit(outcome_of(job))


def udp(port, payload):
    return frames.udp(port, payload, **frames.towards_points("198.18.0.1"))


def told(verdicts):
    """The source ports that findings name, and how many packets all findings have, by kind."""
    ports, kinds = set(), Counter()
    for finding in (finding for verdict in verdicts for finding in verdict["findings"]):
        ports.add(finding.get("src_port"))
        kinds[finding["kind"]] += finding["packets"] + finding.get("sequels", 0)
    return ports, kinds


def show(verdicts, zero):
    for v in verdicts if VERBOSE else ():
        found = [(f["kind"], f["packets"], f["where"], f.get("src_port")) for f in v["findings"]]
        print(
            v["sequence"],
            v["flow"],
            v["block"],
            f'{seconds(v["first_time"]) - zero:.2f}..{seconds(v["last_time"]) - zero:.2f}',
            f'v{v["settings_version"]}',
            v["packets"],
            v["verdict"],
            v.get("reason") or "",
            v.get("where") or "",
            "OPEN" * (v["range"][1] is None),
            found[:4] or "",
            len(found) or "",
        )


class Chain:
    """`stages` maps `tagger`, each function and `exit` to the numbers of the nodes that are its instances. `keys`
    has more settings for a function, or under `chain` for the chain. Packets go to the instances in `use`, which
    are at first the first of each stage."""

    numbers = itertools.count(1)

    def __init__(self, name="web", tenant="acme", stages=None, keys=None):
        self.name, self.tenant, self.number = name, tenant, next(Chain.numbers)
        self.stages = stages or {"tagger": [1], "fw": [1], "ids": [2], "exit": [1]}
        self.keys = keys or {}
        self.use = {stage: nodes[:1] for stage, nodes in self.stages.items()}
        self.packets, self.sockets, self.lock, self.foreign = [], {}, threading.Lock(), []

    def device(self, stage, node, side):
        return f"c{self.number}{stage[:4]}{node}{side}"

    def wire(self, stage, node):
        for side in "i" if stage in ("tagger", "exit") else "io":
            if (name := self.device(stage, node, side)) in self.sockets:
                continue
            shell("ip", "link", "add", name, "up", "address", "02:00:00:00:00:01", "type", "veth", "peer", f"{name}.x")
            shell("ip", "link", "set", f"{name}.x", "up")
            shell("tc", "qdisc", "add", "dev", name, "clsact")
            self.sockets[name] = listen((f"{name}.x", 0), **RAW)
            if stage == "tagger":
                thread(self.after_tagger, listen((name, 0x0800), **RAW))

    def toml(self):
        def listed(stage, points):
            return (
                "["
                + ", ".join(
                    f'{{ name = "n{n}", node = "{stage if stage in ("tagger", "exit") else "witness"}-{n}", '
                    + ", ".join(f'{key} = ["{self.device(stage, n, side)}:rx"]' for key, side in points)
                    + " }"
                    for n in self.stages[stage]
                )
                + "]"
            )

        for stage, nodes in self.stages.items():
            for node in nodes:
                self.wire(stage, node)
        text = (
            f'[[chain]]\ntenant = "{self.tenant}"\nname = "{self.name}"\nvni ='
            f' {100 + self.number}\n{self.keys.get("chain", "")}\n'
        )
        text += f'taggers = {listed("tagger", [("at", "i")])}\nexits = {listed("exit", [("at", "i")])}\n'
        for name in list(self.stages)[1:-1]:
            text += (
                f'[[chain.function]]\nname = "{name}"\n{self.keys.get(name, "")}\nwitnesses ='
                f' {listed(name, [("enters", "i"), ("leaves", "o")])}\n'
            )
        return text

    def send(self, port, deed=None, where=None):
        """A deed is `drop`, `block`, `modify` or `inject` at a link (`fw>ids`) or in a function, or `reroute` round
        a function."""
        with self.lock:
            packet = {
                "n": len(self.packets),
                "port": port,
                "deed": deed,
                "where": where,
                "path": [(s, n[port % len(n)]) for s, n in self.use.items()],
            }
            self.packets.append(packet)
            frame, line = (
                udp(port, struct.pack("!2I", packet["n"], 0)),
                self.sockets[self.device(*packet["path"][0], "i")],
            )
            packet["t0"] = time.time()
            line.send(frame)
            packet["t1"] = time.time()
        return packet

    def after_tagger(self, line):
        while True:
            frame = line.recv(2048)
            number = int.from_bytes(frame[42:46], "big")
            packet = self.packets[number] if number < len(self.packets) else None
            if not packet or "tagged" in packet or frame != udp(packet["port"], struct.pack("!2I", number, 0)):
                self.foreign.append(frame)
                continue
            packet["tagged"] = time.time()
            self.carry(packet, frame)
            packet["out"] = time.time()

    def carry(self, packet, frame):
        def act(place, sent):
            if place != packet["where"] or packet["deed"] == "reroute":
                return sent
            other = udp(packet["port"], struct.pack("!2I", packet["n"], 1))
            return {"drop": [], "block": [], "modify": [other], "inject": sent + [other]}[packet["deed"]]

        sent = [frame]
        for (before, _), (stage, node) in zip(packet["path"], packet["path"][1:]):
            sent = act(f"{before}>{stage}", sent)
            if (packet["deed"], packet["where"]) == ("reroute", stage):
                continue
            for each in sent:
                self.sockets[self.device(stage, node, "i")].send(each)
            if stage != "exit":
                for each in (sent := act(stage, sent)):
                    self.sockets[self.device(stage, node, "o")].send(each)

    def traffic(self, rate, long, deed=lambda at, n: (), steps=()):
        """Sends evenly, each packet on a connection of its own. `deed` gives each one's deed and place. `steps` are
        (time, job). Returns its start."""
        start, failures = time.time(), []

        def take_steps():
            try:
                for at, job in steps:
                    time.sleep(max(0, start + at - time.time()))
                    job()
            except BaseException as error:
                failures.append(error)

        stepping = thread(take_steps)
        for n in range(int(rate * long)):
            time.sleep(max(0, start + n / rate - time.time()))
            self.send(10000 + len(self.packets) % 50000, *(deed(n / rate, n) or ()))
        stepping.join()
        time.sleep(0.3)
        assert not failures, failures
        assert (
            all("out" in packet for packet in self.packets) and not self.foreign
        ), "the script's own links lost packets"
        assert max(packet["out"] - packet["t0"] for packet in self.packets) < 0.35, "the script's own links were late"
        return start


class Cluster(Nodes):
    def __init__(self, *chains, ledgers=3, replicas=3):
        super().__init__()
        self.chains, self.head = chains, f'data_dir = "data"\nreplicas = {replicas}\ngroups = 1\n'
        self.nodes = {f"ledger-{n}": ("ledger", f"l{n}") for n in range(1, ledgers + 1)} | {"spare": ("verifier", "l1")}
        self.nodes |= {f"{role}-{n}": (role, f"e{n}") for n in (1, 2) for role in ("verifier", "tagger", "exit")}
        self.nodes |= {f"witness-{n}": ("witness", f"w{n}") for n in (1, 2, 3, 4)}
        self.nodes |= {f"gateway-{n}": ("gateway", f"g{n}") for n in (1, 2)}
        self.ports = {node: 7100 + 10 * n for n, node in enumerate(self.nodes)}

    def settings(self):
        tenants = sorted({"acme", *(chain.tenant for chain in self.chains)})
        text = self.head + "".join(f'[[tenant]]\nname = "{name}"\n' for name in tenants)
        for node, (role, server) in self.nodes.items():
            text += f'[[node]]\nname = "{node}"\nrole = "{role}"\nserver = "{server}"\nport = {self.ports[node]}\n'
            text += "memory_mib = 1024\n" * (role == "verifier")
        return text + "".join(chain.toml() for chain in self.chains)

    def __enter__(self):
        self.folder = tempfile.TemporaryDirectory()
        self.root = Path(self.folder.name)
        try:
            (self.root / "cluster.toml").write_text(self.settings())
            self.execute("init", "cluster.toml")
            self.start(*self.nodes)
            is_healthy = wait(lambda: self.run("status", "--check", check=False).returncode == 0, 40, 0.3)
            assert is_healthy, "the cluster did not start: " + self.run("status", check=False).said
            time.sleep(4)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *error):
        self.kill(*self.processes)
        self.folder.cleanup()

    def command(self, node):
        return [PROGRAM, "run", node, "--settings", "cluster.toml"]

    def run(self, *words, check=True):
        return self.execute(*words, "--data-dir", "data", check=check)

    def apply(self, chain):
        (self.root / "chain.toml").write_text(chain.toml())
        self.run("chain", "apply", "chain.toml")

    def verdicts(self, chain):
        token = (self.root / f"data/tenants/{chain.tenant}.token").read_text().strip()

        def read_page():
            path = f"/v1/chains/{chain.name}/verdicts?limit=10000"
            status, text = fetch(token, path, self.ports["gateway-1"] + 2, timeout=10)
            assert status, text
            return json.loads(text) if status == 200 else None

        return complete_verdicts(read_page)
