#!/usr/bin/env python3
"""Prints, as Markdown, where the time of a `fleet` run went, machine by machine.

    tools/where_time_goes.py build/chainwitness-lab summary-*.json
"""
import json
import subprocess
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from statistics import mean
from typing import Any

Figures = dict[str, Any]

STATES = ["user", "system", "softirq", "stolen", "disk_wait", "idle"]
PHASES = ["carried", "judged", "saved", "read"]


def merged(lab: str, files: list[str]) -> Figures:
    """One summary is merged without its spread chains, whose other machines it lacks."""
    run = subprocess.run([lab, "fleet", "merge", "--json", *files], capture_output=True, text=True)
    if not run.stdout:
        sys.exit(run.stderr)
    figures: Figures = json.loads(run.stdout)
    read = {share: figures[f"verdict_delay_{share}_ms"] for share in ("p50", "p90", "p99")}
    figures.setdefault("phase_ms", {})["read"] = read
    return figures


def table(header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    names = list(header)
    for row in [names, ["---"] * len(names), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


def half_most_last(values: Iterable[float]) -> str:
    ranked = sorted(values)
    return "; ".join(f"{ranked[round(share * (len(ranked) - 1))]:,.0f}" for share in (0.5, 0.9, 1))


def print_phases(whole: Figures, servers: list[Figures]) -> None:
    def by_machine(phase: str, share: str) -> str:
        return half_most_last(each["phase_ms"][phase][share] for each in servers if each["phase_ms"].get(phase))

    table(["ms after a block's last packet", "All verdicts: median; p90; p99",
           "A machine's median: half of them; 90%; the last", "Its p99: the same"],
          ([phase, "; ".join(f"{whole['phase_ms'][phase][share]:,.0f}" for share in ("p50", "p90", "p99")),
            by_machine(phase, "p50"), by_machine(phase, "p99")] for phase in PHASES))


def cores_of(machine: Figures) -> float:
    return sum(float(machine["each_second"]["machine"][state]) for state in STATES)


def print_machines(groups: dict[str, list[Figures]]) -> None:
    def percent(cores: Callable[[Figures], float]) -> Callable[[Figures], float]:
        return lambda machine: 100 * cores(machine) / cores_of(machine)

    def account(whose: str, name: str, unit: float = 1) -> Callable[[Figures], float]:
        return lambda machine: float(machine["each_second"].get(whose, {}).get(name, 0)) / unit

    def role(name: str) -> Callable[[Figures], float]:
        return lambda machine: float(machine["cores_by_role"].get(name, 0))

    rows: dict[str, Callable[[Figures], float]] = {
        "Thousands of packets/s": lambda machine: float(machine["offered_pps"]) / 1e3,
        "Timely coverage, %": lambda machine: 100 * float(machine["timely_coverage"]),
        **{f"CPU time, %: {state}": percent(account("machine", state)) for state in STATES},
        "Cores: the lab": lambda machine: float(machine["lab_own_cores"]),
        **{f"Cores: {name}": role(name) for name in ("tap_programs", "taps", "verifier", "ledger", "gateway")},
        **{f"Threads waiting for a core: {name}": account(name, "queued") for name in ("taps", "verifier", "ledger")},
        **{f"Thousands of runs a second: {name}": account(name, "runs", 1e3) for name in ("taps", "verifier")},
        "Disk busy, %": account("machine", "disk_busy", 0.01),
        "Written, MB/s": account("machine", "disk_written", 1e6),
        "Sent, MB/s": account("machine", "sent", 1e6),
    }
    groups = {f"{name} ({len(machines)})": machines for name, machines in groups.items() if machines}
    table(["Means", *groups],
          ([name, *(f"{mean(map(figure, machines)):.2f}" for machines in groups.values())]
           for name, figure in rows.items()))


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    lab, *files = sys.argv[1:]
    with ThreadPoolExecutor() as pool:
        machines = list(pool.map(lambda file: merged(lab, [file]), files))
    servers = sorted((each for each in machines if each["offered_pps"]), key=itemgetter("verdict_delay_p99_ms"))
    print_phases(merged(lab, files), servers)
    most = round(0.9 * len(servers))
    print_machines({"The first 90%": servers[:most], "The last 10%": servers[most:],
                    "Control": [each for each in machines if not each["offered_pps"]]})


if __name__ == "__main__":
    main()
