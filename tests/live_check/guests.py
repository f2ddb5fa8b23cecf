"""Checks the promises while guests come, go and migrate, and servers fail, are flooded and upgraded. See README.md."""

import argparse
import json
import math
import multiprocessing
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import check_guests
from cluster import shell, wait_until
from guest_switch import ARMS, ROUTER, Device, Guest, Switch, datagram
from readers import Client, Json, Readers
from topology import NODE_PORT, host

INSIDE = "LIVE_CHECK_IN_NAMESPACE"
TENANTS = {"web": "acme", "calm": "globex", "loud": "initech"}
TAMPERING = {"web": 1 / 250, "calm": 0, "loud": 0}
GATEWAYS = ("gateway-1", "gateway-2")
LEDGERS = [f"ledger-{n}" for n in range(1, 6)]
HOSTS = {name: host(name) for name in (*LEDGERS, *GATEWAYS)}
WATCHERS = {"edge": "10.203.101.2", "fw": "10.203.102.2", "a": "10.203.103.2", "b": "10.203.104.2"}
SERVERS = HOSTS | WATCHERS
FAULTS = ("ledgers", "taps", "floods", "upgrade", "haste")


def settings() -> str:
    nodes = [(name, name.partition("-")[0], name) for name in HOSTS] + [("witness-fw", "witness", "fw")]
    nodes += [(f"{role}-{at}", role, at) for at in ("edge", "a", "b") for role in ("tagger", "exit", "verifier")]
    text = 'data_dir = "data"\ngroups = 2\n'
    for index, (name, role, server) in enumerate(nodes):
        port = NODE_PORT if server in HOSTS else NODE_PORT + 3 * index
        text += f'[[node]]\nname = "{name}"\nrole = "{role}"\nhost = "{SERVERS[server]}"\nport = {port}\n'
        text += f'listen = "{SERVERS[server]}"\n'
    text += "".join(f'[[tenant]]\nname = "{tenant}"\n' for tenant in TENANTS.values())
    for vni, (chain, tenant) in enumerate(TENANTS.items(), 100):
        text += f'[[chain]]\ntenant = "{tenant}"\nname = "{chain}"\nvni = {vni}\nflows = "connection"\n'
        for role, edge, port in (
            ("tagger", "rx back", "rx"),
            ("exit", f"tx mac {ROUTER.hex(':')}", "tx back mac own"),
        ):
            points = {"edge": f"{chain}-up:{edge}", "a": f"ports/{chain}:{port}", "b": f"ports/{chain}:{port}"}
            listed = (f'{{ name = "{at}", node = "{role}-{at}", at = ["{point}"] }}' for at, point in points.items())
            text += f"{role}s = [{', '.join(listed)}]\n"
        text += (
            '[[chain.function]]\nname = "fw"\nwitness = "witness-fw"\nswitched = true\n'
            f'enters = ["{chain}-a:tx mac {ARMS["a"].hex(":")}", "{chain}-b:tx back mac {ARMS["b"].hex(":")}"]\n'
            f'leaves = ["{chain}-b:rx", "{chain}-a:rx back"]\n'
        )
    return text


def flood(device: Device, guest: Guest, injected: bool, seconds: float) -> None:
    """All different, as fast as one process can: from a guest into nowhere, or from nowhere to a guest."""
    os.closerange(3, device.file)  # It would keep the other guests' devices alive.
    os.closerange(device.file + 1, 1 << 16)
    line, end = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0), time.time() + seconds
    line.bind((device.name, 0))
    head = (guest.mac + ARMS["a"] if injected else ARMS["a"] + guest.mac) + b"\x08\0"
    head += datagram(("198.18.255.1", 4000, "198.19.255.1", 53, "UDP"), bytes(32))[:-32]
    while time.time() < end:
        for _ in range(200):
            frame = head + os.urandom(32)
            try:
                line.send(frame) if injected else os.write(device.file, frame)
            except OSError:
                pass  # The guest's queue is full. The exit has seen the frame by then.


def frames_of(interface: str) -> int | None:
    """Those that it has received, sent or had no room to send."""
    for name, _, counts in (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines()):
        if name.strip() == interface:
            return sum(int(counts.split()[column]) for column in (1, 9, 11))
    return None


def read(folder: Path) -> None:
    readers = Readers(folder)
    for name in ("web", "calm"):
        for order in (GATEWAYS, GATEWAYS[::-1]):
            chains = [SimpleNamespace(name=name, tenant=TENANTS[name])]
            threading.Thread(target=readers.stream, args=(f"{order[0]} {name}", chains, order, 3), daemon=True).start()
    signal.sigwait([signal.SIGUSR1])
    with readers.lock:
        readers.out.close()
        os._exit(0)


class Site:
    """Each server runs `up` on its own bundle, with its own program, in one network namespace."""

    def __init__(self, product: Path, folder: Path, seed: int) -> None:
        self.product, self.folder, self.seed, self.end = product, folder, seed, math.inf
        self.ups: dict[str, subprocess.Popen[bytes]] = {}
        self.busy = {server: threading.Lock() for server in SERVERS}
        self.events: list[Json] = []
        self.numbers, self.names, self.naming = count(1), set[str](), threading.Lock()
        self.switch, self.haste = Switch(TAMPERING, seed), 0.0

    def open(self) -> None:
        shell("ip", "-batch", "-", text="".join(f"address add {each}/32 dev lo\n" for each in SERVERS.values()))
        (self.folder / "cluster.toml").write_text(settings())
        shell(str(self.product), "init", str(self.folder / "cluster.toml"), "--bundles", str(self.folder / "servers"))
        for server in SERVERS:
            self.install(server, self.product)
            self.start(server)
        self.insist(self.healthy, "the start")

    def install(self, server: str, program: Path) -> None:
        (place := self.folder / "programs" / server).mkdir(parents=True, exist_ok=True)
        os.link(program, place / "new")
        os.replace(place / "new", place / "chainwitness")
        (place / "new").unlink(missing_ok=True)

    def start(self, server: str) -> None:
        command = [self.folder / "programs" / server / "chainwitness", "up", "--data-dir"]
        with (self.folder / f"{server}.log").open("ab") as log:
            self.ups[server] = subprocess.Popen(
                [*command, self.folder / "servers" / SERVERS[server]], stdout=log, stderr=log, start_new_session=True
            )

    def signal(self, server: str, how: int) -> None:
        up = self.ups[server].pid
        children = " ".join(each.read_text() for each in Path(f"/proc/{up}/task").glob("*/children"))
        for pid in (up, *map(int, children.split())):
            try:
                os.kill(pid, how)
            except ProcessLookupError:
                pass

    def command(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [self.product, *words, "--data-dir", self.folder / "data"]
        return subprocess.run(command, capture_output=True, text=True)

    def healthy(self) -> bool:
        return json.loads(self.command("status", "--json").stdout or "{}").get("health") == "healthy"

    def insist(self, done: Callable[[], bool], what: str) -> None:
        if not wait_until(done, 45):
            raise TimeoutError(f"{what}: {self.command('status').stdout}")

    def order(self, *words: str) -> None:
        self.insist(lambda: self.command(*words).returncode == 0, " ".join(words))

    def note(self, what: str, where: str, since: float, **more: object) -> None:
        self.events.append({"what": what, "where": where, "since": since, "until": time.time(), **more})

    def plug(self, guest: Guest, server: str, rng: random.Random) -> Device:
        """The lowest free name, whichever tenant had it last. In haste, some do not wait until they are watched."""
        with self.naming:
            self.names.add(name := next(each for n in count() if (each := f"{server}vnet{n}") not in self.names))
        row = guest.chain, f"vm{guest.number}", SERVERS[server]
        self.order("port", "put", *row, "--interface", name, "--mac", guest.mac.hex(":"))
        since, device = time.time(), Device(name, guest.mac)
        hasty = rng.random() < self.haste

        def await_watch() -> None:
            self.command("port", "wait", *row) if hasty else self.order("port", "wait", *row)
            self.note("hasty port" if hasty else "port", name, since, chain=guest.chain)

        threading.Thread(target=await_watch).start() if hasty else await_watch()
        return device

    def unplug(self, guest: Guest, device: Device) -> None:
        time.sleep(0.05)
        with self.switch.lock:
            guest.ports.remove(device)
        since = time.time()
        os.close(device.file)
        self.insist(lambda: frames_of(device.name) is None, f"the end of {device.name}")
        self.note("unplug", device.name, since, chain=guest.chain)
        with self.naming:
            self.names.remove(device.name)
        self.order("port", "delete", guest.chain, f"vm{guest.number}", SERVERS[device.name[0]])

    def keep_guests(self, chain: str, slot: int) -> None:
        rng, switch = random.Random(f"{self.seed} {chain} {slot}"), self.switch
        while time.time() < self.end:
            guest = Guest(next(self.numbers), chain, peers_until=math.inf)
            guest.device = device = self.plug(guest, rng.choice("ab"), rng)
            guest.ports.append(device)
            switch.add(guest)
            while time.sleep(rng.uniform(1, 6)) or time.time() < self.end and rng.random() < 0.5:
                new = self.plug(guest, "b" if device.name[0] == "a" else "a", rng)
                with switch.lock:
                    guest.ports.append(new)
                time.sleep(0.1)
                guest.device = None
                time.sleep(0.05)
                guest.device = new
                self.note("migration", new.name, time.time(), chain=chain)
                self.unplug(guest, device)
                device = new
            with switch.lock:
                guest.device, guest.peers_until = None, time.time() + 0.3
            self.unplug(guest, device)

    def harm(self, servers: list[str], most: int, gap: float) -> None:
        rng = random.Random(f"{self.seed} {servers}")
        while time.sleep(rng.uniform(gap, 2 * gap)) or time.time() < self.end - 8:
            chosen, pauses = sorted(rng.sample(servers, rng.randint(1, most))), rng.random() < 0.5
            for server in chosen:
                self.busy[server].acquire()
            since = time.time()
            for server in chosen:
                self.signal(server, signal.SIGSTOP if pauses else signal.SIGKILL)
            time.sleep(rng.uniform(0.3, 3))
            for server in chosen:
                if pauses:
                    self.signal(server, signal.SIGCONT)
                else:
                    self.ups[server].wait()
                    self.start(server)
            if not pauses:
                self.insist(self.healthy, f"after {chosen}")
            for server in chosen:
                self.note("pause" if pauses else "kill", server, since)
                self.busy[server].release()

    def do_haste(self) -> None:
        self.haste = 0.2

    def do_ledgers(self) -> None:
        self.harm(list(HOSTS), 3, 4)

    def do_taps(self) -> None:
        self.harm(list(WATCHERS), 1, 9)

    def do_floods(self) -> None:
        rng = random.Random(f"{self.seed} floods")
        while time.sleep(rng.uniform(5, 10)) or time.time() < self.end - 8:
            guest = Guest(next(self.numbers), "loud")
            guest.ports.append(device := self.plug(guest, rng.choice("ab"), rng))
            since, injected = time.time(), rng.random() < 0.5
            (child := multiprocessing.Process(target=flood, args=(device, guest, injected, rng.uniform(1, 3)))).start()
            child.join()
            self.note("flood", device.name, since, injected=injected, frames=frames_of(device.name))
            self.unplug(guest, device)

    def reload(self, server: str, program: Path) -> None:
        with self.busy[server]:
            since = time.time()
            self.install(server, program)
            self.ups[server].send_signal(signal.SIGUSR2)
            time.sleep(2)
            self.note("reload", server, since)
        wait_until(self.healthy, 5)

    def do_upgrade(self) -> None:
        rng, old, new = random.Random(f"{self.seed} upgrade"), self.product, self.product.parent / "next/chainwitness"
        time.sleep(5)
        for server in rng.sample(list(SERVERS), len(SERVERS)):
            self.reload(server, new)
        self.reload("a", old)
        self.product, since = new, time.time()
        self.note("early finish", "", since, refused=self.command("upgrade", "finish").returncode != 0)
        self.reload("a", new)
        since = time.time()
        self.order("upgrade", "finish")
        self.note("finish", "", since)

    def listings(self, gateway: str, what: str) -> dict[str, list[Json]]:
        return {c: Client(self.folder / "data", gateway, t).listing(c, what) for c, t in TENANTS.items()}

    def run(self, seconds: float, faults: list[str]) -> Json:
        self.open()
        (readers := multiprocessing.Process(target=read, args=(self.folder,), daemon=True)).start()
        threading.Thread(target=self.switch.run, daemon=True).start()
        time.sleep(4)
        start = time.time()
        self.end = start + seconds
        with ThreadPoolExecutor(32) as pool:
            jobs = [pool.submit(self.keep_guests, chain, slot) for chain in ("web", "calm") for slot in range(4)]
            for job in jobs + [pool.submit(getattr(self, f"do_{name}")) for name in faults]:
                job.result()
        time.sleep(9)
        self.switch.stopped = True
        self.insist(self.healthy, "the end")
        time.sleep(1)
        os.kill(readers.pid or 0, signal.SIGUSR1)
        readers.join()
        critical = Client(self.folder / "data", GATEWAYS[0], TENANTS["calm"]).ask("/v1/incidents?severity=critical")
        record = {"critical": json.load(critical)["incidents"], "before": self.listings(GATEWAYS[0], "verdicts")}
        for server in HOSTS:
            self.signal(server, signal.SIGKILL)
        time.sleep(0.5)
        for server in HOSTS:
            self.start(server)
        self.insist(self.healthy, "the last restart")
        record |= {"verdicts": self.listings(GATEWAYS[1], "verdicts"), "start": start, "events": self.events}
        return record | {"packets": self.switch.packets, "deeds": self.switch.deeds}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one on the program's file system, or one to check again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
    parser.add_argument("--plant", action="store_true", help="also plant faults in the record; each must be caught")
    flags = parser.parse_args()
    if not (folder := flags.folder.resolve()).exists():
        if INSIDE not in os.environ:
            os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
        folder.mkdir()
        shell("ip", "link", "set", "lo", "up")
        shell("sysctl", "-w", "net.ipv6.conf.default.disable_ipv6=1")
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        site = Site(Path(os.environ.get("CHAINWITNESS", "build/chainwitness")).resolve(), folder, flags.seed)
        try:
            (folder / "run.json").write_text(json.dumps(site.run(flags.seconds, flags.faults)))
        finally:
            for child in multiprocessing.active_children():
                child.kill()
            for server in site.ups:
                site.signal(server, signal.SIGKILL)
    return check_guests.report(folder, flags.plant)


if __name__ == "__main__":
    sys.exit(main())
