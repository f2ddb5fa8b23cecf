"""Starts a cluster with `init` and `run`, each node in a network namespace of its own, routed through this one."""

import fcntl
import http.client
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path

from topology import (
    CHAINS,
    FLOODED,
    HUB,
    NODE_PORT,
    NODES,
    PORTS,
    SINK_PORT,
    WIRE_PORT,
    device,
    host,
    named,
    settings,
    stations_after,
)

SYNCED = "user.synced"  # See disk.cpp.
TAPS = named("tagger") + named("witness") + named("exit")
FILTERED = [tap for tap in TAPS if not tap.endswith("-2")]  # These attach by tc filters, and the rest by tcx.


def shell(*command: str, text: str | None = None) -> None:
    subprocess.run(command, input=text, text=True, check=True, stdout=subprocess.DEVNULL)


def wait_until(condition: Callable[[], bool], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Cluster:
    def __init__(self, product: Path, folder: Path, seed: int, lying_disks: bool, attach: str, nat: bool) -> None:
        self.attach, self.nat = attach, nat
        self.product, self.folder, self.data, self.lying_disks = product, folder, folder / "data", lying_disks
        self.holders: dict[str, subprocess.Popen[bytes]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.events: list[tuple[float, str, str]] = []
        self.tables = count()
        self.clocks = {node: (random.Random(f"{seed} {node}"), 0) for node in NODES}
        self.services = threading.Lock()  # Held by the lane that is harming verifiers or gateways.
        self.taps, self.ledgers = threading.Lock(), threading.Lock()
        self.programs = dict.fromkeys(NODES, product)

    def open(self, certificate_life: str) -> None:
        (self.folder / "logs").mkdir()
        (self.folder / "cluster.toml").write_text(settings(self.attach, self.nat, certificate_life))
        for node in NODES:
            (self.folder / f"{node}.clock").write_bytes(bytes(8))
        shell(str(self.product), "init", str(self.folder / "cluster.toml"))
        for file in self.files(*named("ledger")):
            os.setxattr(file, SYNCED, str(file.stat().st_size).encode())
        shell("ip", "-batch", "-", text=f"link set lo up\naddress add {HUB}/32 dev lo\n")
        shell("sysctl", "-w", "net.ipv4.ip_forward=1")
        shell(
            "nft",
            "-f",
            "-",
            text=f"table ip sink {{\nchain c {{\ntype filter hook input priority 0\n"
            f"udp dport {SINK_PORT}-{SINK_PORT + 7} drop\n}}\n}}\n",
        )
        for index, node in enumerate(NODES):
            holder = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            self.holders[node] = holder
            assert holder.stdout and holder.stdout.readline()
            link, router = f"chk-{index}", host(node)[:-1] + "1"
            shell(
                "ip",
                "-batch",
                "-",
                text=f"link add {link} mtu 9200 type veth peer name eth0 mtu 9200 netns {holder.pid}\n"
                f"address add {router}/24 dev {link}\nlink set {link} up\n",
            )
            shell(
                "nsenter",
                "-t",
                str(holder.pid),
                "-n",
                "ip",
                "-batch",
                "-",
                text="link set lo up\nlink set eth0 up\n"
                f"address add {host(node)}/24 dev eth0\nroute add default via {router}\n",
            )
            if node in TAPS and self.attach != "inline":
                self.wire_up(node)
        self.start(*NODES)
        if not wait_until(lambda: self.healthy(NODES), 30):
            raise RuntimeError("the cluster did not become healthy")

    def inside(self, node: str, *command: str, text: str | None = None) -> None:
        shell("nsenter", "-t", str(self.holders[node].pid), "-n", *command, text=text)

    def wire_up(self, tap: str) -> None:
        """A tap in the kernel forwards nothing, so its host sends each packet on to the next station."""
        self.inside(
            tap,
            "sysctl",
            "-w",
            "net.ipv4.ip_forward=1",
            "net.ipv6.conf.default.disable_ipv6=1",
            *(f"net.ipv4.conf.{name}.{key}=0" for name in ("all", "eth0") for key in ("send_redirects", "rp_filter")),
        )
        rules, links, entries, hooks, devices = "", "", "", "", ["eth0"]
        for side, station in enumerate(stations_after(tap)):
            port = PORTS["vxlan"] + side
            rules += (
                f"udp dport {port} @th,96,24 {FLOODED.vni} drop\n"
                f"udp dport {port} ip saddr set {host(tap)[:-1]}3 ip daddr set {HUB} "
                f"udp dport set {WIRE_PORT + station}\n"
            )
            for chain in (*CHAINS, FLOODED):
                if tap in chain.taps and chain.way(self.attach, tap) == "plain":
                    devices.append(name := device(chain, side))
                    links += (
                        f"link add {name} mtu 9100 type vxlan id {chain.vni} "
                        f"dstport {PORTS['plain'] + side} nolearning\nlink set {name} up\n"
                    )
                    entries += (
                        f"fdb append 00:00:00:00:00:00 dev {name} dst {HUB} "
                        f"port {SINK_PORT if chain is FLOODED else WIRE_PORT + station}\n"
                    )
                    hooks += f"chain {name} {{\ntype filter hook ingress device {name} priority 0\nfwd to {name}\n}}\n"
        self.inside(tap, "ip", "-batch", "-", text=links)
        self.inside(tap, "bridge", "-batch", "-", text=entries)
        if tap in FILTERED:
            self.inside(tap, "tc", "-batch", "-", text="".join(f"qdisc add dev {name} clsact\n" for name in devices))
        self.inside(
            tap,
            "nft",
            "-f",
            "-",
            text=f"table ip back {{\nchain c {{\ntype filter hook prerouting priority raw\n{rules}}}\n}}\n"
            f"table netdev back {{\n{hooks}}}\n",
        )

    def close(self) -> None:
        for process in [*self.processes.values(), *self.holders.values()]:
            process.kill()
            process.wait()

    def note(self, what: str, node: str) -> None:
        self.events.append((time.time(), what, node))

    def start(self, *nodes: str) -> None:
        for node in nodes:
            self.note("start", node)
            rng, uptime = self.clocks[node]
            if not uptime or rng.random() < 0.5:  # A reboot, after which the node's monotonic clock reads otherwise.
                self.clocks[node] = rng, (uptime := rng.randrange(1, 10**7))
                self.note("boot", node)
            if node in TAPS and self.attach != "inline":
                uptime = 0  # A kernel program reads the machine's own clock.
            preload = {
                "LD_PRELOAD": f"{self.folder}/clock.so" + f" {self.folder}/disk.so" * node.startswith("ledger"),
                "CLOCK_STEP": str(self.folder / f"{node}.clock"),
            }
            with (self.folder / "logs" / f"{node}.log").open("ab") as log:
                self.processes[node] = subprocess.Popen(
                    [
                        "nsenter",
                        "-t",
                        str(self.holders[node].pid),
                        "-n",
                        "unshare",
                        "--time",
                        f"--monotonic={uptime}",
                        f"--boottime={uptime}",
                        str(self.programs[node]),
                        "run",
                        node,
                        "--settings",
                        str(self.folder / "cluster.toml"),
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=os.environ | preload,
                )

    def kill(self, *nodes: str, how: int = signal.SIGKILL) -> None:
        for node in nodes:
            self.note("kill" if self.processes[node].poll() is None else "crashed", node)
            if how == signal.SIGTERM:
                self.note("term", node)
            self.processes[node].send_signal(how)
        for node in nodes:
            self.processes[node].wait()
            self.note("dead", node)

    def reload(self, node: str, program: Path) -> None:
        """As `up` does it. A tap's reload is no `kill`, so it excuses nothing."""
        self.programs[node] = program
        if node not in TAPS:
            with self.down(node, how=signal.SIGTERM):
                return
        self.note("reload", node)
        (leaving := self.processes[node]).send_signal(signal.SIGUSR2)
        with (self.data / "state" / node / "lock").open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        self.start(node)
        try:
            leaving.wait(30)
        finally:
            leaving.kill()

    def note_crashes(self) -> None:
        for node, process in self.processes.items():
            if process.poll() is not None:
                self.note("crashed", f"{node} with {process.returncode}")

    @contextmanager
    def down(self, *nodes: str, how: int = signal.SIGKILL) -> Iterator[None]:
        self.kill(*nodes, how=how)
        yield
        self.start(*nodes)

    @contextmanager
    def paused(self, *nodes: str) -> Iterator[None]:
        for node in nodes:
            self.note("pause", node)
            self.processes[node].send_signal(signal.SIGSTOP)
        yield
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)
            self.note("resume", node)

    @contextmanager
    def cut(self, side: Iterable[str], other: Iterable[str] = NODES, one_way: bool = False) -> Iterator[None]:
        """Tenants' packets and readers start or end in this namespace, so only the nodes' own calls are cut."""
        near, table = set(side), f"chk{next(self.tables)}"
        far = set(other) - near
        a, b = (", ".join(map(host, nodes)) for nodes in (near, far))
        rules = f"ip saddr {{ {a} }} ip daddr {{ {b} }} drop\n"
        rules += "" if one_way else f"ip saddr {{ {b} }} ip daddr {{ {a} }} drop\n"
        self.note("cut", f"{' '.join(sorted(near))} {'>' if one_way else '|'} {' '.join(sorted(far))}")
        shell(
            "nft",
            "-f",
            "-",
            text=f"table ip {table} {{\nchain c {{\ntype filter hook forward priority 0\n{rules}}}\n}}\n",
        )
        yield
        shell("nft", "delete", "table", "ip", table)
        self.note("mend", " ".join(sorted(near)))

    def set_clock(self, node: str, ahead: float) -> None:
        self.note("clock", f"{node} {ahead}")
        with (self.folder / f"{node}.clock").open("r+b") as file:
            file.write(int(ahead * 1e9).to_bytes(8, sys.byteorder, signed=True))

    def set_retention(self, time: str) -> None:
        if not wait_until(lambda: self.command("retention", time, "--yes").wait() == 0, 30):
            raise RuntimeError("the retention time could not be set")

    def files(self, *nodes: str) -> list[Path]:
        return [path for node in nodes for path in (self.data / "state" / node).rglob("*") if path.is_file()]

    def lose_unsynced(self, nodes: Iterable[str], rng: random.Random) -> None:
        """What a power cut does to dead nodes' disks: each file ends at its last sync, or is torn after it."""
        for node in nodes:
            lost = 0
            for file in self.files(node):
                size = file.stat().st_size
                synced = min(size, int(os.getxattr(file, SYNCED))) if SYNCED in os.listxattr(file) else 0
                kept = (
                    synced // 2
                    if self.lying_disks and file.suffix == ".log"
                    else rng.choice((synced, rng.randint(synced, size)))
                )
                os.truncate(file, kept)
                lost += size - kept
            self.note("power-cut", f"{node} {lost}")

    def corrupt(self, node: str, rng: random.Random) -> None:
        """Overwrites a few bytes in one of a dead node's larger files."""
        file = rng.choice(
            [
                path
                for path in self.files(node)
                if path.stat().st_size > 200 and not path.name.startswith(("LOG", "OPTIONS"))
            ]
        )
        with file.open("r+b") as disk:
            disk.seek(at := rng.randrange(file.stat().st_size - 8))
            disk.write(rng.randbytes(8))
        self.note("corrupt", f"{node} {file.name} {at}")

    def revive(self, nodes: Iterable[str]) -> None:
        """Starts again those that have stopped themselves, as a service manager would."""
        for node in nodes:
            if self.processes[node].poll() is not None:
                self.note("gave-up", node)
                self.start(node)

    def save_disk(self, node: str) -> Path:
        copy = self.folder / "disks" / f"{node}-{next(self.tables)}"
        with self.paused(node):
            time.sleep(0.03)
            shutil.copytree(self.data / "state" / node, copy, ignore=shutil.ignore_patterns("handover"))
        return copy

    def replace_disk(self, node: str, copy: Path | None) -> None:
        self.note("old-disk" if copy else "empty-disk", node)
        shutil.rmtree(self.data / "state" / node)
        if copy:
            shutil.copytree(copy, self.data / "state" / node)

    def command(self, *arguments: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [str(self.product), *arguments, "--data-dir", str(self.data)],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

    def scrape(self, node: str, path: str) -> str | None:
        connection = http.client.HTTPConnection(host(node), NODE_PORT + 1, timeout=0.3)
        try:
            connection.request("GET", path)
            answer = connection.getresponse()
            return answer.read().decode() if answer.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def healthy(self, nodes: Iterable[str]) -> bool:
        return all(self.scrape(node, "/healthz") is not None for node in nodes)

    def metric(self, node: str, name: str) -> float:
        return sum(
            map(float, re.findall(rf"^chainwitness_{name}(?:{{.*}})? (\S+)", self.scrape(node, "/metrics") or "", re.M))
        )
