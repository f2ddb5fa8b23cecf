#!/usr/bin/env python3
"""Measures what each kind of settings change costs under traffic, and checks that none reads as tampering.

It starts a local cluster, sends untouched packets through one chain, and changes the chain by the operator's
commands. The cost of a change is the seconds of traffic around it that got no clean verdict. It exits 1 if
any block is called tampered.
"""

import argparse
import json
import random
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

HOST = "127.0.0.1"
VNI = 200
HALF_TRIAL = 2.5  # Seconds of traffic on each side of a change.

# In the default cluster, counting from its first port.
TAGGER_PORT = 0
RETURN_PORTS = {"firewall": 101}


@dataclass
class Trial:
    change: str
    start: float
    packets: range  # Their numbers.


def packet(number: int) -> bytes:
    udp = struct.pack("!HHHHQ", 1024 + number % 60000, 53, 16, 0, number)
    ip = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 192, 0, 2, 1, 192, 0, 2, 2)
    return struct.pack("!II", 1 << 27, VNI << 8) + bytes(12) + b"\x08\x00" + ip + udp


class Receiver:
    """Notes what arrives. As a function, it also sends each packet back to its witness."""

    def __init__(self, back_to: int = 0) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.socket.bind((HOST, 0))
        self.address = f"{HOST}:{self.socket.getsockname()[1]}"
        self.numbers: set[int] = set()
        threading.Thread(target=self.run, args=(back_to,), daemon=True).start()

    def run(self, back_to: int) -> None:
        while data := self.socket.recv(2048):
            self.numbers.add(int.from_bytes(data[-8:], "big"))
            if back_to:
                self.socket.sendto(data, (HOST, back_to))


class Bench:
    def __init__(self, options: argparse.Namespace, data: Path) -> None:
        self.options = options
        self.data = data
        self.random = random.Random(options.seed)
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.sent = 0
        self.egress = Receiver()
        self.functions = {name: Receiver(options.first_port + port) for name, port in RETURN_PORTS.items()}

    def command(self, line: str) -> list[str]:
        return [self.options.program, *line.split(), "--data-dir", str(self.data)]

    def ask(self, line: str) -> str:
        return subprocess.run(self.command(line), check=True, stdout=subprocess.PIPE, text=True).stdout

    def send_for(self, seconds: float) -> None:
        due = time.monotonic()
        end = due + seconds
        while (due := due + self.random.expovariate(self.options.rate)) < end:
            time.sleep(max(0.0, due - time.monotonic()))
            self.socket.sendto(packet(self.sent), (HOST, self.options.first_port + TAGGER_PORT))
            self.sent += 1

    def trial(self, change: str, line: str) -> Trial:
        start, first = time.time(), self.sent
        self.send_for(HALF_TRIAL)
        with subprocess.Popen(self.command(line), stdout=subprocess.DEVNULL) as changing:
            self.send_for(HALF_TRIAL)
        if changing.returncode != 0:
            sys.exit(f"`{line}` failed")
        return Trial(change, start, range(first, self.sent))

    def run(self) -> list[Trial]:
        firewall = self.functions["firewall"].address
        self.ask(f"chain add bench --tenant default --vni {VNI} --tagger tagger-1 --exit exit-1 "
                 f"--egress {self.egress.address} --function firewall=witness-1,{firewall}")
        changes = [("nothing", "chain list"), ("rotate key", "chain rotate-key bench")]
        time.sleep(2)
        self.send_for(3)
        trials = [self.trial(*change) for _ in range(self.options.rounds) for change in changes]
        trials.append(self.trial("remove chain", "chain remove bench"))
        time.sleep(17)  # Until the taps and the verifier have let the chain go.
        return trials


def report(trials: list[Trial], verdicts: list[dict[str, Any]], arrived: set[int], rate: float) -> None:
    """A block that spans two trials is shared between them by time."""
    def clean_packets(start: float, end: float) -> float:
        total = 0.0
        for verdict in verdicts:
            first, last = (datetime.fromisoformat(verdict[key]).timestamp()
                           for key in ("first_time", "last_time"))
            if verdict["verdict"] == "clean" and first < end and last >= start:
                share = (min(last, end) - max(first, start)) / (last - first) if last > first else 1
                total += verdict["packets"] * share
        return total

    print(f"{'change':16} trials  uncovered s: median    max  packets lost")
    for change in dict.fromkeys(trial.change for trial in trials):
        own = [trial for trial in trials if trial.change == change]
        costs = [(len(arrived.intersection(t.packets)) - clean_packets(t.start, t.start + 2 * HALF_TRIAL))
                 / rate for t in own]
        lost = "-" if change == "remove chain" else sum(len(set(t.packets) - arrived) for t in own)
        print(f"{change:16} {len(own):6} {statistics.median(costs):20.2f} {max(costs):6.2f} {lost:>13}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/chainwitness")
    parser.add_argument("--first-port", type=int, default=21100, help="the first of 600 free ports")
    parser.add_argument("--rate", type=float, default=1000, help="packets a second")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(options, Path(folder) / "data")
        up = bench.command(f"up --first-port {options.first_port}")
        with subprocess.Popen(up, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                if cluster.stdout is None or not any("is up" in line for line in cluster.stdout):
                    sys.exit("the cluster did not start")
                trials = bench.run()
                lines = bench.ask("observe bench --tenant default --all --json").splitlines()
            finally:
                cluster.terminate()

    verdicts = [verdict for verdict in map(json.loads, lines) if "verdict" in verdict]
    report(trials, verdicts, bench.egress.numbers, options.rate)
    tampered = [verdict for verdict in verdicts if verdict["verdict"] == "tampered"]
    print(f"{len(verdicts)} verdicts, {len(tampered)} wrongly tampered", *map(json.dumps, tampered), sep="\n")
    return 1 if tampered else 0


if __name__ == "__main__":
    sys.exit(main())
