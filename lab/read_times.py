#!/usr/bin/env python3
"""Times `observe` and each tenant API call on a local cluster, at one size and at ten times that size.

Each size is a tenant with that many idle chains, and one more chain on which every packet is a flow of its
own and so has a verdict. The figure is the least of a few runs, which suffers least from other load.
"""

import argparse
import http.client
import json
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from settings_changes import HOST, TAGGER_PORT, Receiver, packet

RUNS = 5
CONNECTION = "src_ip=192.0.2.1&src_port=1024&dest_ip=192.0.2.2&dest_port=53&proto=UDP"


def least_ms(action: Callable[[], object]) -> float:
    times = []
    for _ in range(RUNS):
        began = time.monotonic()
        action()
        times.append(time.monotonic() - began)
    return min(times) * 1000


class Tenant:
    def __init__(self, options: argparse.Namespace, data: Path, scale: int, egress: Receiver) -> None:
        self.options, self.data, self.name = options, data, f"x{scale}"
        self.chains, self.packets, self.vni = options.chains * scale, options.packets * scale, 100_000 * scale
        chains = "".join(
            f'[[chain]]\ntenant = "{self.name}"\nname = "c{i}"\nvni = {self.vni + i}\ntagger = "tagger-1"\n'
            f'exit = "exit-1"\negress = "{egress.address}"\nflows = "connection"\n'
            for i in range(self.chains))
        file = data.parent / f"{self.name}.toml"
        file.write_text(f'[[tenant]]\nname = "{self.name}"\n{chains}')
        self.token = json.loads(self.run(f"chain apply {file} --json"))["tokens"][0]["token"]

    def run(self, line: str) -> bytes:
        command = [self.options.program, *line.split(), "--data-dir", str(self.data)]
        return subprocess.run(command, check=True, capture_output=True).stdout

    def send(self) -> None:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            for number in range(self.packets):
                datagram = bytearray(packet(number))
                datagram[4:7] = self.vni.to_bytes(3, "big")
                sender.sendto(datagram, (HOST, self.options.first_port + TAGGER_PORT))
                if number % 10 == 0:
                    time.sleep(0.001)

    def get(self, port: int, target: str) -> None:
        gateway = http.client.HTTPConnection(HOST, port)
        gateway.request("GET", target, headers={"Authorization": f"Bearer {self.token}"})
        response = gateway.getresponse()
        body = response.read()
        gateway.close()
        if response.status != 200:
            sys.exit(f"{target}: {body!r}")

    def times(self, port: int) -> dict[str, float]:
        page = min(self.packets // 5, 10_000)
        calls = {"chains": "chains", "incidents": "incidents", "incidents, last": "incidents?last=20",
                 "verdicts, last": "chains/c0/verdicts?last=20",
                 "verdicts, a fifth": f"chains/c0/verdicts?limit={page}",
                 "verdicts, no match": "chains/c0/verdicts?port=9",
                 "flows, a fifth": f"chains/c0/flows?limit={page}",
                 "connection": f"chains/c0/connection?{CONNECTION}"}
        commands = ["observe c0", "observe c0 --all", "observe c0 --all --json", "flows c0", "incidents"]
        api = {f"GET {name}": least_ms(partial(self.get, port, f"/v1/{to}")) for name, to in calls.items()}
        return api | {line: least_ms(partial(self.run, f"{line} --tenant {self.name}")) for line in commands}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/chainwitness")
    parser.add_argument("--first-port", type=int, default=21700, help="the first of 600 free ports")
    parser.add_argument("--chains", type=int, default=100)
    parser.add_argument("--packets", type=int, default=5000)
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as folder:
        data = Path(folder) / "data"
        up = [options.program, "up", "--first-port", str(options.first_port), "--data-dir", str(data)]
        with subprocess.Popen(up, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                if cluster.stdout is None or not any("is up" in line for line in cluster.stdout):
                    sys.exit("the cluster did not start")
                port = int((data / "gateways").read_text().split()[0].rsplit(":", 1)[1])
                egress = Receiver()
                tenants = [Tenant(options, data, scale, egress) for scale in (1, 10)]
                time.sleep(3)
                for tenant in tenants:
                    tenant.send()
                time.sleep(5)
                small, large = (tenant.times(port) for tenant in tenants)
            finally:
                cluster.terminate()
    print(f"{'ms':28}{'small':>8}{'x10':>8}")
    for name in small:
        print(f"{name:28}{small[name]:8.1f}{large[name]:8.1f}")


if __name__ == "__main__":
    main()
