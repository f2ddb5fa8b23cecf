#!/usr/bin/env python3
"""Starts many servers on this machine, causes small faults, and prints how far each one spreads.

Chains have the reference placement and a light load. Run it as root in a network namespace of its own, since
it takes fixed ports and counts the namespace's connections. What it kills stays down, so
name those faults last. For example:

    unshare -n sh -c 'ip link set lo up; lab/storms.py build/chainwitness stall ledger verifier server'
    unshare -n sh -c 'ip link set lo up; lab/storms.py build/chainwitness --servers 4 --chains 8 flood'
    unshare -n sh -c 'ip link set lo up; lab/storms.py build/chainwitness --servers 5 --chains 40 swallowed'
"""

import argparse
import array
import http.client
import json
import math
import multiprocessing
import random
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from datetime import datetime
from pathlib import Path

ROLES = ("tagger", "witness", "exit", "verifier")
# Each is sent as fast as two processes can.
FLOODS = {"packets": "one connection", "connections": "a new connection for each packet",
          "chains": "a flood on several chains", "swallowed": "a flood that a function drops",
          "injected": "a flood that comes in at the exit"}
FAULTS = ("stall", "ledger", "tap", "flood", *FLOODS, "verifier", "server")
LEDGERS = [f"ledger-{number}" for number in range(1, 6)]
API_PORT = 7602
SINK_PORT = 9000
UDP_SEGMENT = 103
PACKET_BYTES = 104
SERIAL_WORD = 7
PORTS_AT = 42
BATCH = 60


def port_of(server: int, role: str) -> int:
    return 10_000 + 20 * server + 4 * ROLES.index(role)


def settings(servers: int, chains: int, memory_mib: int) -> str:
    """Chain N is tenant N mod 2's. The first two servers' chains share a verifier. A function is a loop.

    One more chain, of tenant 0 on server 0, has functions that return nothing.
    """
    text = '[[node]]\nrole = "ledger"\ncount = 5\n[[node]]\nrole = "gateway"\n'
    text += '[[tenant]]\nname = "t0"\n[[tenant]]\nname = "t1"\n'
    for server in range(servers):
        for role in ROLES if server != 1 else ROLES[:-1]:
            text += f'[[node]]\nname = "{role}-{server}"\nrole = "{role}"\nport = {port_of(server, role)}\n'
            text += f'server = "s{max(server, 1)}"\n'
            text += f"memory_mib = {memory_mib}\n" if role == "verifier" and memory_mib else ""
    dice = random.Random(1)
    for chain in range(chains + 1):
        home, tenant = (chain % servers, chain % 2) if chain < chains else (0, 0)
        text += f'[[chain]]\ntenant = "t{tenant}"\nname = "c{chain}"\nvni = {chain + 1}\n'
        text += f'tagger = "tagger-{home}"\nexit = "exit-{home}"\negress = "127.0.0.1:{SINK_PORT}"\n'
        for server in dice.sample([other for other in range(servers) if other != home], 3):
            text += f'[[chain.function]]\nname = "f{server}"\nwitness = "witness-{server}"\n'
            port = port_of(server, "witness") + 1 if chain < chains else SINK_PORT
            text += f'address = "127.0.0.1:{port}"\n'
    return text


def send(chains: list[int], servers: int, rate: float, batch: int, flood: str = "") -> None:
    """Sends each chain this many packets a second, all different. A flood enters at server 0."""
    header = bytes.fromhex("020000000001 020000000002 0800 45000052000000004011ee73c6120001c6130001")
    frame = header + struct.pack("!4H", 1024, 53, 62, 0)
    out = socket.socket(type=socket.SOCK_DGRAM)
    out.setsockopt(socket.SOL_UDP, UDP_SEGMENT, PACKET_BYTES)
    start, first = time.monotonic(), time.time_ns()
    for turn in range(1 << 60):
        if (early := start + turn * batch / rate / len(chains) - time.monotonic()) > 0:
            time.sleep(early)
        chain = chains[turn % len(chains)]
        vxlan = struct.pack("!II", 8 << 24, chain + 1 << 8)
        data = bytearray((vxlan + frame).ljust(PACKET_BYTES, b"\0") * batch)
        serials = array.array("Q", range(first + turn * batch, first + (turn + 1) * batch))
        memoryview(data).cast("Q")[SERIAL_WORD::PACKET_BYTES // 8] = serials
        for byte in range(4 if flood == "connections" else 0):
            data[PORTS_AT + byte::PACKET_BYTES] = serials.tobytes()[byte::8]
        entry = port_of(0 if flood else chain % servers, "exit" if flood == "injected" else "tagger")
        out.sendto(data, ("127.0.0.1", entry))


def connections_opened() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = [line.split() for line in lines if "Tcp:" in line]
    return int(values[names.index("ActiveOpens")])


class Cluster:
    def __init__(self, program: str, folder: Path, servers: int, chains: int, memory_mib: int) -> None:
        self.program, self.folder, self.servers, self.chains = program, folder, servers, chains
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.current_at: dict[int, float] = {}  # By chain: the moment up to which its reader is current.
        self.slowest: dict[int, float] = {}  # By chain: the longest from a block's end to its verdict.
        (folder / "cluster.toml").write_text(settings(servers, chains, memory_mib))
        self.command("init", str(folder / "cluster.toml"))

    def command(self, *words: str) -> str:
        line = [self.program, *words, "--data-dir", str(self.folder / "data")]
        return subprocess.run(line, capture_output=True, text=True, check=True).stdout

    def start(self, node: str) -> None:
        line = [self.program, "run", node, "--settings", str(self.folder / "cluster.toml")]
        with open(self.folder / f"{node}.log", "ab") as log:
            self.nodes[node] = subprocess.Popen([*line, "--data-dir", str(self.folder / "data")], stdout=log,
                                                stderr=log)

    def owners(self) -> dict[int, str]:
        listed = json.loads(self.command("chain", "list", "--json"))["chains"]
        return {int(chain["spec"]["name"][1:]): chain.get("verifier", "") for chain in listed}

    def follow(self, chain: int) -> None:
        token = (self.folder / f"data/tenants/t{chain % 2}.token").read_text().strip()
        link = http.client.HTTPConnection("127.0.0.1", API_PORT)
        wanted = "" if chain % 2 else "&verdict=tampered"  # Tenant 0 floods.
        link.request("GET", f"/v1/chains/c{chain}/verdicts?follow=true{wanted}",
                     headers={"Authorization": f"Bearer {token}"})
        for line in link.getresponse():
            said = json.loads(line)
            if "last_time" in said and not said.get("open_ended"):
                delay = time.time() - datetime.fromisoformat(said["last_time"]).timestamp()
                self.slowest[chain] = max(self.slowest.get(chain, 0), delay)
            status = said.get("status", {}).get("freshness", {})
            if status.get("age_ms") is not None:
                moment = time.monotonic() - status["age_ms"] / 1000
                self.current_at[chain] = max(self.current_at.get(chain, 0), moment)

    def watch(self, name: str, seconds: float, fault: Callable[[], None], chains: list[int]) -> None:
        """Prints what happens in this time. Ages are those of `chains`, as their readers see them."""
        first = owners = self.owners()
        self.slowest = {}
        moves: list[tuple[str, str]] = []
        oldest, behind_until, opened, start = 0.0, 0.0, connections_opened(), time.monotonic()

        def poll_owners() -> None:
            nonlocal owners, opened
            while time.monotonic() < start + seconds:
                time.sleep(min(2.5, seconds))
                opened += 1
                before, owners = owners, self.owners()
                moves.extend((before[each], owners[each]) for each in first if before[each] != owners[each])

        threads = [threading.Thread(target=job) for job in (fault, poll_owners)]
        for thread in threads:
            thread.start()
        while (now := time.monotonic()) < start + seconds:
            age = now - min(self.current_at[chain] for chain in chains if chain in self.current_at)
            oldest, behind_until = max(oldest, age), now - start if age > 2 else behind_until
            time.sleep(0.02)
        for thread in threads:
            thread.join()
        healthy = [source for source, _ in moves if self.nodes[source].poll() is None]
        print(json.dumps({"fault": name, "moves": len(moves), "heirs": len({heir for _, heir in moves}),
                          "moves_off_healthy": len(healthy), "healthy_verifiers": len(set(healthy)),
                          "connections": connections_opened() - opened, "oldest_s": round(oldest, 2),
                          "slowest_s": round(max(self.slowest.get(chain, 0) for chain in chains), 2),
                          "behind_until_s": round(behind_until, 2), "verifier_mb": self.peak_megabytes()}),
              flush=True)

    def pause(self, node: str, seconds: float) -> Callable[[], None]:
        def fault() -> None:
            self.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            self.nodes[node].send_signal(signal.SIGCONT)
        return fault

    def restart(self, node: str) -> Callable[[], None]:
        def fault() -> None:
            self.nodes[node].kill()
            self.nodes[node].wait()
            self.start(node)
        return fault

    def peak_megabytes(self) -> int:
        """The most memory that any running verifier has had."""
        statuses = [Path(f"/proc/{process.pid}/status").read_text() for node, process in self.nodes.items()
                    if node.startswith("verifier") and process.poll() is None]
        return max(int(status.partition("VmHWM:")[2].split()[0]) for status in statuses) >> 10

    def kill(self, nodes: list[str]) -> Callable[[], None]:
        def fault() -> None:
            for node in nodes:
                self.nodes[node].kill()
        return fault


def cause(cluster: Cluster, fault: str) -> None:
    everyone = list(range(cluster.chains))
    if fault in ("stall", "ledger"):
        for node in LEDGERS:
            length = 0.3 if fault == "stall" else 4
            name = f"{node} paused {length} s"
            cluster.watch(name, 2.5 + length * 1.25, cluster.pause(node, length), everyone)
    if fault == "verifier":
        cluster.watch("verifier killed", 7.5, cluster.kill(["verifier-3"]), everyone[3::cluster.servers])
    if fault == "server":
        cluster.watch("server killed", 20, cluster.kill([f"{role}-2" for role in ROLES]), everyone)
        cluster.watch("server still down", 10, lambda: None, everyone)
    if fault == "flood":
        flood = multiprocessing.Process(target=send, args=([0], cluster.servers, 500_000, BATCH), daemon=True)
        flood.start()
        cluster.watch("neighbour of a flood", 5, lambda: None, [1])
        cluster.watch("its exit paused 3 s", 15, cluster.pause("exit-0", 3), [1])
        cluster.watch("the flooded chain after that", 5, lambda: None, [0])
        flood.kill()
    if fault in FLOODS:
        flooded = [cluster.chains] if fault == "swallowed" else [0]
        if fault == "chains":
            flooded = everyone[::2 * cluster.servers]
        traffic = (flooded, cluster.servers, math.inf, BATCH, fault)
        floods = [multiprocessing.Process(target=send, args=traffic, daemon=True) for _ in range(2)]
        for flood in floods:
            flood.start()
        cluster.watch(f"neighbours of {FLOODS[fault]}", 10, lambda: None, everyone[1::2])
        for flood in floods:
            flood.kill()
        cluster.watch("the neighbours after it", 10, lambda: None, everyone[1::2])
    if fault == "tap":
        for role in ROLES[:-1]:
            cluster.watch(f"{role} restarted", 7.5, cluster.restart(f"{role}-2"), everyone)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", help="the path of chainwitness")
    parser.add_argument("faults", nargs="+", choices=FAULTS)
    parser.add_argument("--servers", type=int, default=60)
    parser.add_argument("--chains", type=int, default=400)
    parser.add_argument("--rate", type=float, default=2, help="packets/s of each chain")
    parser.add_argument("--memory-mib", type=int, default=0, help="of each verifier, if not its default")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, socket.socket(type=socket.SOCK_DGRAM) as sink:
        sink.bind(("127.0.0.1", SINK_PORT))
        cluster = Cluster(options.program, Path(folder), options.servers, options.chains, options.memory_mib)
        chains = list(range(options.chains))
        traffic = (chains, options.servers, options.rate, 1)
        multiprocessing.Process(target=send, args=traffic, daemon=True).start()
        try:
            servers = [f"{role}-{server}" for server in range(options.servers) for role in ROLES]
            for node in [*LEDGERS, "gateway", *(node for node in servers if node != "verifier-1")]:
                cluster.start(node)
            time.sleep(15)
            for chain in chains[:100]:
                threading.Thread(target=cluster.follow, args=(chain,), daemon=True).start()
            time.sleep(2)
            cluster.watch("none", 5, lambda: None, chains)
            for fault in options.faults:
                cause(cluster, fault)
        finally:
            for process in cluster.nodes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
