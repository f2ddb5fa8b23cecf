"""One run: the cluster, the traffic, the readers and the faults. It leaves a record in a folder, and judges nothing."""

import json
import os
import random
import shutil
import subprocess
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path

import faults
import questions
import traffic
from cluster import Cluster, shell, wait_until
from readers import BROKEN, Client, Json
from topology import CHAINS, HUB, TENANTS, WIRE_PORT

HERE = Path(__file__).parent
CALM_START_S, CALM_END_S, DRAIN_S = 8, 12, 9


@dataclass
class Options:
    seed: int
    seconds: float
    load: float
    repeats: bool
    kinds: list[str]
    serial: bool
    lying_disks: bool
    attach: str
    certificate_life: str
    density: float
    jam: bool
    retention: int
    nat: bool


def listings(cluster: Cluster, gateway: str, what: str) -> dict[str, list[Json]]:
    deadline = time.time() + 30
    while True:
        try:
            return {
                chain.name: Client(cluster.data, gateway, chain.tenant).listing(chain.name, what) for chain in CHAINS
            }
        except BROKEN:
            if time.time() > deadline:
                raise
            time.sleep(0.5)


def trespass(cluster: Cluster) -> list[tuple[str, int, int]]:
    """Each request that a tenant must be refused, with the status that it got and the one that the manual gives."""
    tries = []
    for chain in CHAINS:
        other = next(tenant for tenant in TENANTS if tenant != chain.tenant)
        asks: list[tuple[str, Json | None, int]] = [
            (f"/v1/chains/{chain.name}/verdicts", None, 404),
            (f"/v1/chains/{chain.name}/flows", None, 404),
            ("/v1/follow", {"chains": [{"name": chain.name}]}, 404),
            ("/v1/operator/status", None, 403),
            (f"/v1/operator/chains/{chain.name}/rotate-key?tenant={other}", {"": 0}, 403),
        ]
        for path, body, expected in asks:
            tries.append((path, Client(cluster.data, "gateway-1", other).ask(path, body).status, expected))
    return tries


def run(product: Path, folder: Path, options: Options) -> None:
    seed, seconds = options.seed, options.seconds
    for name in ("clock", "disk"):
        shell("g++", "-std=c++20", "-O2", "-shared", "-fPIC", "-o", f"{folder / name}.so", f"{HERE / name}.cpp")
    shell("g++", "-std=c++20", "-O2", "-o", str(folder / "wire"), str(HERE / "wire.cpp"))
    traffic.write(
        traffic.make(seed, seconds, options.repeats, options.load, options.density),
        folder / "plan",
        options.attach,
        options.jam,
    )
    *cores, wire_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores or [wire_core])
    cluster, helpers = (
        Cluster(product, folder, seed, options.lying_disks, options.attach, options.nat),
        list[subprocess.Popen[bytes]](),
    )
    try:
        cluster.open(options.certificate_life)
        if options.retention:
            cluster.set_retention(f"{options.retention}s")
        helpers.append(
            readers := subprocess.Popen([sys.executable, str(HERE / "readers.py"), str(folder)], stdin=subprocess.PIPE)
        )
        start = time.time() + 5
        times = (str(int(at * 1e9)) for at in (start, start + seconds + 4))
        helpers.append(
            wire := subprocess.Popen(
                [
                    str(folder / "wire"),
                    str(folder / "plan"),
                    str(folder / "traces"),
                    HUB,
                    str(WIRE_PORT),
                    str(seed),
                    *times,
                    str(int(options.nat)),
                ],
                stdout=subprocess.PIPE,
            )
        )
        os.sched_setaffinity(wire.pid, [wire_core])
        done = faults.run(
            cluster, seed, options.kinds, options.serial, start + CALM_START_S, start + seconds - CALM_END_S
        )
        wire_figures = json.loads(wire.communicate()[0])
        time.sleep(max(0, start + seconds + DRAIN_S - time.time()))
        wait_until(lambda: not any(cluster.metric(node, "chains_behind") for node in faults.VERIFIERS), 30)
        if options.retention:
            cluster.set_retention("forever")  # The last listings must agree.
        time.sleep(1)
        end = time.time()
        readers.communicate()
        cluster.note_crashes()
        before, tries = listings(cluster, "gateway-1", "verdicts"), trespass(cluster)
        asked = questions.ask(cluster, before, random.Random(seed))
        if options.kinds:
            with cluster.down(*faults.LEDGERS, *faults.GATEWAYS, *faults.VERIFIERS):
                cluster.lose_unsynced(faults.LEDGERS, random.Random(seed))
                for node in faults.LEDGERS[seed % 4 :][:2]:
                    cluster.replace_disk(node, None)
        (folder / "run.json").write_text(
            json.dumps(
                {
                    **asdict(options),
                    "start": start,
                    "end": end,
                    "wire": wire_figures,
                    "trespass": tries,
                    "asked": asked,
                    "faults": [asdict(fault) for fault in done],
                    "events": cluster.events,
                    "before": before,
                    "verdicts": listings(cluster, "gateway-2", "verdicts"),
                    "flows": listings(cluster, "gateway-2", "flows"),
                }
            )
        )
    finally:
        for helper in helpers:
            helper.kill()
        cluster.close()
        (folder / "plan").unlink()
        shutil.rmtree(folder / "disks", ignore_errors=True)
