"""Faults in lanes, which overlap unless the run is serial: one for each class in LANES."""

import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path

from cluster import FILTERED, TAPS, Cluster, wait_until
from topology import CHAINS, FLOODED, NODES, PERMISSIONS, PORTS, Chain, chain_settings, device, host, named

LEDGERS, VERIFIERS, GATEWAYS = named("ledger"), named("verifier"), named("gateway")
LONG_S = (32, 38)  # Past the 30 s for which sessions, late packets and tokens are remembered.


@dataclass
class Fault:
    name: str
    start: float
    end: float  # When the nodes were healthy again.
    repaired: float  # When the harm stopped.


class Lane:
    gap = (1.0, 4.0)

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.rng = cluster, random.Random(f"{seed} {type(self).__name__}")

    def hold(self, least: float = 0.5, most: float = 5) -> None:
        time.sleep(self.rng.uniform(least, most))

    def busiest(self, nodes: list[str], metric: str) -> list[str]:
        return sorted(self.rng.sample(nodes, len(nodes)), key=lambda node: -self.cluster.metric(node, metric))

    def settle(self) -> None:
        pass

    def stutter(self, node: str) -> None:
        for _ in range(8):
            with self.cluster.paused(node):
                self.hold(0.05, 0.7)
            self.hold(0.0005, self.rng.choice((0.003, 0.1)))

    def change(self, chains: list[Chain], *command: str) -> None:
        """One try. A command that fails may still take effect."""
        names = " ".join(chain.name for chain in chains)
        self.cluster.note("change", names)
        self.cluster.note("change-failed" if self.cluster.command("chain", *command).wait() else "changed", names)

    def rotate_keys(self, chains: list[Chain]) -> None:
        for chain in chains:
            self.change([chain], "rotate-key", chain.name)

    @classmethod
    def kinds(cls) -> list[str]:
        return [name.removeprefix("do_") for name in dir(cls) if name.startswith("do_")]

    def stage(self, kind: str) -> Fault:
        everything = kind.endswith("everything")
        with (
            self.cluster.ledgers if isinstance(self, Ledgers) else nullcontext(),
            (
                self.cluster.services
                if isinstance(self, Services) or kind.endswith("with_verifiers") or everything
                else nullcontext()
            ),
            self.cluster.taps if isinstance(self, Taps) or everything else nullcontext(),
        ):
            began = time.time()
            getattr(self, f"do_{kind}")()
            repaired = time.time()
        self.settle()
        return Fault(kind, began, time.time(), repaired)


class Ledgers(Lane):
    """Never more than two damaged disks: each fault waits until all five replicas say that they have recovered."""

    gap = (2.0, 5.0)

    def leaders(self) -> list[str]:
        return self.busiest(LEDGERS, "replica_leading")

    def settle(self) -> None:
        if not wait_until(lambda: self.cluster.healthy(LEDGERS), 30):
            self.cluster.note("stuck", "ledgers")
            raise TimeoutError("the ledgers did not recover")

    def do_kill_ledgers(self) -> None:
        with self.cluster.down(*self.leaders()[: self.rng.randint(1, 3)]):
            self.hold(0, 4)

    def do_long_loss_of_majority(self) -> None:
        with self.cluster.down(*self.leaders()[:3]):
            self.hold(*LONG_S)

    def do_pause_ledgers(self) -> None:
        with self.cluster.paused(*self.leaders()[: self.rng.randint(1, 3)]):
            self.hold()

    def do_strand_leader_with_gateway_and_verifier(self) -> None:
        with self.cluster.cut([*self.leaders()[:2], self.rng.choice(GATEWAYS), self.busiest(VERIFIERS, "chains")[0]]):
            self.hold(3, 6)

    def do_cut_leader_from_ledgers(self) -> None:
        with self.cluster.cut(self.leaders()[:1], LEDGERS, one_way=self.rng.random() < 0.5):
            self.hold(2, 5)

    def do_old_disks(self) -> None:
        disks = {node: self.cluster.save_disk(node) for node in self.leaders()[:2]}
        self.hold(2, 3)
        with self.cluster.down(*disks):
            for node, disk in disks.items():
                self.cluster.replace_disk(node, disk)

    def do_empty_disks(self) -> None:
        with self.cluster.down(*(nodes := self.leaders()[:2])):
            for node in nodes:
                self.cluster.replace_disk(node, None)

    def do_corrupt_disk(self) -> None:
        """Damage that lies unread would count against the next fault's minority, so the disk is replaced afterwards."""
        with self.cluster.down(node := self.leaders()[0]):
            self.cluster.corrupt(node, self.rng)
        for _ in range(5):
            self.hold(0.8, 1)
            self.cluster.revive([node])
        if not wait_until(lambda: self.cluster.revive([node]) is None and self.cluster.healthy([node]), 6):
            self.cluster.note("stuck", node)
        self.cluster.revive([node])
        with self.cluster.down(node):
            self.cluster.replace_disk(node, None)

    def do_power_cut_of_everything(self) -> None:
        with self.cluster.down(*NODES):
            self.cluster.lose_unsynced(LEDGERS, self.rng)
            self.hold(0, 2)

    def do_pause_everything(self) -> None:
        with self.cluster.paused(*NODES):
            self.hold(0.5, 9)

    def do_power_cut(self) -> None:
        with self.cluster.down(*LEDGERS):
            self.cluster.lose_unsynced(LEDGERS, self.rng)
            self.hold(0, 2)

    def do_power_cut_with_verifiers(self) -> None:
        """No verifier is left that could send a lost write again."""
        with self.cluster.down(*LEDGERS, *VERIFIERS):
            self.cluster.lose_unsynced(LEDGERS, self.rng)
            self.hold(0, 2)

    def do_leave_one_good_copy(self) -> None:
        """Three replicas take the writes. All five die, and two of the three come back old or empty, and first."""
        first, second, keeper, *lagging = self.leaders()
        disk = self.cluster.save_disk(first)
        with self.cluster.cut(lagging):
            self.hold(3, 4)
            self.cluster.kill(*LEDGERS)
        self.cluster.lose_unsynced(LEDGERS, self.rng)
        self.cluster.replace_disk(first, disk)
        self.cluster.replace_disk(second, None)
        self.cluster.start(first, second, *lagging)
        self.hold(1, 2.5)
        self.cluster.start(keeper)


class Services(Lane):
    def owners(self) -> list[str]:
        return self.busiest(VERIFIERS, "chains")

    def do_kill_verifiers(self) -> None:
        with self.cluster.down(*self.owners()[: self.rng.choice((1, 1, 3))]):
            self.hold(0, 4)

    def do_pause_verifier(self) -> None:
        with self.cluster.paused(self.owners()[0]):
            self.hold(1, 6)

    def do_stutter_verifier(self) -> None:
        self.stutter(self.owners()[0])

    def do_long_pause_of_verifiers(self) -> None:
        with self.cluster.paused(*VERIFIERS):
            self.hold(*LONG_S)

    def do_cut_verifier(self) -> None:
        with self.cluster.cut(self.owners()[:1], self.rng.choice((LEDGERS, TAPS, self.rng.sample(TAPS, 2)))):
            self.hold(3, 7)

    def do_drain_and_kill(self) -> None:
        owner, heir, _ = self.owners()
        self.cluster.note("drain", owner)
        drain = self.cluster.command("node", "drain", owner, "--wait", "5s")
        self.hold(0.02, 0.4)
        with self.cluster.down(self.rng.choice((owner, heir))):
            self.hold(0, 3)
        drain.wait()
        wait_until(lambda: self.cluster.command("node", "undrain", owner).wait() == 0, 30)

    def do_drain(self) -> None:
        self.cluster.note("drain", owner := self.owners()[0])
        self.cluster.command("node", "drain", owner, "--wait", "5s").wait()
        wait_until(lambda: self.cluster.command("node", "undrain", owner).wait() == 0, 30)

    def do_empty_service_disk(self) -> None:
        with self.cluster.down(node := self.rng.choice((self.owners()[0], self.rng.choice(GATEWAYS)))):
            self.cluster.replace_disk(node, None)

    def do_fail_gateway(self) -> None:
        gateway = self.rng.choice(GATEWAYS)
        with self.rng.choice((self.cluster.down(gateway), self.cluster.paused(gateway), self.cluster.cut([gateway]))):
            self.hold(2, 5)


class Taps(Lane):
    gap = (5.0, 11.0)

    def do_kill_tagger(self) -> None:
        with self.cluster.down(self.rng.choice(named("tagger"))):
            self.hold(0, 3)

    def do_kill_witness(self) -> None:
        with self.cluster.down(self.rng.choice(named("witness"))):
            self.hold(0, 3)

    def do_kill_exit(self) -> None:
        with self.cluster.down(self.rng.choice(named("exit"))):
            self.hold(0, 3)

    def do_stop_tap(self) -> None:
        with self.cluster.down(self.rng.choice(TAPS + named("tagger")), how=signal.SIGTERM):
            self.hold(0, 3)

    def do_empty_tap_disk(self) -> None:
        with self.cluster.down(tap := self.rng.choice(TAPS)):
            self.cluster.replace_disk(tap, None)

    def do_old_tap_disk(self) -> None:
        """It comes back with keys that have since been rotated, and at first cannot hear of that."""
        disk = self.cluster.save_disk(tap := self.rng.choice(TAPS))
        self.rotate_keys(self.rng.sample([chain for chain in CHAINS if tap in chain.taps], 3))
        self.hold(1, 4)
        with self.cluster.cut([tap], self.rng.choice((NODES, LEDGERS))):
            with self.cluster.down(tap):
                self.cluster.replace_disk(tap, disk)
            self.hold(0, 3)

    def do_change_while_tap_cut_off(self) -> None:
        with self.cluster.cut([tap := self.rng.choice(TAPS)], self.rng.choice((NODES, LEDGERS))):
            self.rotate_keys(self.rng.sample([chain for chain in CHAINS if tap in chain.taps], 3))
            self.hold(1, 4)

    def do_change_while_tap_paused(self) -> None:
        with self.cluster.paused(tap := self.rng.choice(TAPS)):
            self.hold(0, 1)
            self.rotate_keys(self.rng.sample([chain for chain in CHAINS if tap in chain.taps], 3))
            self.hold(0, 1)

    def do_fill_ring(self) -> None:
        with self.cluster.paused(tap := self.rng.choice(TAPS)):
            self.hold(*((3, 5) if tap.startswith("witness") else (7, 10)))

    def do_remove_filters(self) -> None:
        tap = self.rng.choice(FILTERED)
        ways = {chain: chain.way(self.cluster.attach, tap) for chain in CHAINS if tap in chain.taps}
        for name in {device(chain, 0) if way == "plain" else "eth0" for chain, way in ways.items() if way != "inline"}:
            self.cluster.note("unhook", tap)
            self.cluster.inside(
                tap,
                "tc",
                "-force",
                "-batch",
                "-",
                text=f"filter delete dev {name} ingress\nfilter delete dev {name} egress\n",
            )

    def do_flood_tap(self) -> None:
        self.cluster.note("flood", tap := self.rng.choice(FLOODED.taps))
        subprocess.run(
            [
                sys.executable,
                str(Path(__file__).with_name("flood.py")),
                host(tap),
                str(PORTS[FLOODED.way(self.cluster.attach, tap)]),
                str(self.rng.choice((50e3, 150e3, 400e3))),
                str(self.rng.uniform(1, 3)),
            ],
            check=True,
        )
        self.cluster.note("ebb", tap)

    def do_restart_tap_while_cut_off(self) -> None:
        with self.cluster.cut([tap := self.rng.choice(TAPS)]):
            self.hold(0.5, 2)
            with self.cluster.down(tap):
                pass
            self.hold(1.5, 3)

    def do_pause_tap(self) -> None:
        with self.cluster.paused(self.rng.choice(TAPS)):
            self.hold(0.2, 4.5)

    def do_stutter_tap(self) -> None:
        self.stutter(self.rng.choice(TAPS))

    def do_long_tap_failure(self) -> None:
        tap = self.rng.choice(TAPS)
        with self.rng.choice((self.cluster.down(tap), self.cluster.paused(tap), self.cluster.cut([tap]))):
            self.hold(*LONG_S)

    def do_cut_tap(self) -> None:
        with self.cluster.cut([self.rng.choice(TAPS)]):
            self.hold(2, 6)


class Settings(Lane):
    gap = (6.0, 14.0)

    def do_rotate_keys(self) -> None:
        self.rotate_keys(self.rng.sample(CHAINS, 3))

    def do_rotate_key_in_a_row(self) -> None:
        for chain in [self.rng.choice(CHAINS)] * 3:
            self.rotate_keys([chain])
            self.hold(0, 1)

    def apply(self, chains: list[Chain]) -> None:
        """No deed needs the permissions that come and go."""
        allowed = PERMISSIONS if self.cluster.nat else ()
        allowed += tuple(each for each in ("link_talk", "trailer") if self.rng.random() < 0.5)
        file, bits = self.cluster.folder / "change.toml", (32, 33, 34)
        file.write_text(
            "\n".join(chain_settings(chain, self.cluster.attach, allowed, self.rng.choice(bits)) for chain in chains)
        )
        self.change(chains, "apply", str(file))

    def do_apply_settings(self) -> None:
        self.apply(self.rng.sample(CHAINS, 4))

    def do_burst_of_changes(self) -> None:
        chains = self.rng.sample(CHAINS, 4)
        for _ in range(self.rng.randint(3, 6)):
            self.rng.choice((self.apply, self.rotate_keys))(chains)
            self.hold(0, self.rng.choice((0.05, 1)))


class Clocks(Lane):
    """A tagger's clock stays right, since the checks find a block's packets by it."""

    def step(self, nodes: list[str]) -> None:
        for node in nodes:
            self.cluster.set_clock(node, self.rng.choice((-60, -5, -0.2, 0.2, 5, 3600)))
        self.hold(1, 8)
        for node in nodes:
            self.cluster.set_clock(node, 0)

    def do_step_service_clocks(self) -> None:
        self.step(self.rng.sample(LEDGERS + VERIFIERS + GATEWAYS, 5))

    def do_step_tap_clock(self) -> None:
        self.step([self.rng.choice(named("witness") + named("exit"))])


class Upgrade(Lane):
    """The runbook's rolling upgrade, to the program `next/chainwitness` beside the one under test."""

    gap = (0.5, 2.0)

    def install(self, node: str, program: Path) -> None:
        cluster = self.cluster
        with cluster.ledgers if node in LEDGERS else cluster.taps if node in TAPS else cluster.services:
            if node in TAPS:  # A tap that has only just started may not be watching, and then cannot hand over.
                wait_until(lambda: cluster.healthy([node]), 10)
            cluster.reload(node, program)
        self.hold(*self.gap)

    def do_rolling_upgrade(self) -> None:
        cluster, old = self.cluster, self.cluster.product
        new, wavering = old.parent / "next" / old.name, self.rng.choice(TAPS)
        for node in self.rng.sample(NODES, len(NODES)):
            self.install(node, new)
        self.install(wavering, old)
        self.install(wavering, new)
        cluster.product = new
        finished = wait_until(lambda: cluster.command("upgrade", "finish").wait() == 0, 60)
        cluster.note("upgraded" if finished else "stuck", "the upgrade")
        self.install(wavering, new)


LANES = (Ledgers, Services, Taps, Settings, Clocks, Upgrade)
KINDS = [kind for lane in LANES for kind in lane.kinds()]
GROUPS = {
    name: [kind for kind in kinds if not kind.startswith("long")]
    for name, kinds in {
        "none": [],
        "all": [kind for kind in KINDS if kind not in Clocks.kinds() + Upgrade.kinds()],
        "clocks": Clocks.kinds(),
        "taps": Taps.kinds(),
        "settings": Settings.kinds(),
        "services": Services.kinds(),
        "control": [kind for kind in Ledgers.kinds() + Services.kinds() if not kind.endswith("everything")],
    }.items()
}
GROUPS["long"] = [kind for kind in KINDS if kind.startswith("long")]
SERIAL_GAP_S = 7.0


def take_turns(kinds: list[tuple[Lane, str]], serial: bool, start: float, end: float) -> list[Fault]:
    """Stages every kind once before any repeats."""
    done: list[Fault] = []
    time.sleep(max(0, start - time.time()))
    while kinds:
        for lane, kind in kinds[0][0].rng.sample(kinds, len(kinds)):
            lane.hold(*((SERIAL_GAP_S, SERIAL_GAP_S + 1) if serial else lane.gap))
            if time.time() + kind.startswith("long") * LONG_S[1] > end:
                return done
            done.append(lane.stage(kind))
            if isinstance(lane, Upgrade):
                kinds.remove((lane, kind))
    return done


def run(cluster: Cluster, seed: int, wanted: list[str], serial: bool, start: float, end: float) -> list[Fault]:
    lanes = [make(cluster, seed) for make in LANES]
    queues = [[(lane, kind) for kind in lane.kinds() if kind in wanted] for lane in lanes]
    with ThreadPoolExecutor() as pool:
        jobs = [
            pool.submit(take_turns, queue, serial, start, end) for queue in ([sum(queues, [])] if serial else queues)
        ]
        return sorted((fault for job in jobs for fault in job.result()), key=lambda fault: fault.start)
