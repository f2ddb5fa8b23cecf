"""Loads what a run left: every packet and its fate, every verdict, and every answer that a tenant read."""

import json
import math
import struct
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import traffic
from faults import LEDGERS, Fault
from readers import Json
from topology import CHAINS, STATIONS
from traffic import Action, Connection, Planned

KINDS = {
    Action.DROP: "drop",
    Action.MODIFY: "modify",
    Action.REROUTE: "reroute",
    Action.EXTRA: "inject",
    Action.APPEAR: "inject",
}


@dataclass(slots=True, eq=False)
class Packet:
    number: int
    plan: Planned
    sent: float
    came_by: float  # The tagger dates it between `sent` and this.
    order: int  # Its place among the packets that left the taggers.
    done: float  # When its action was carried out; 0 if it never got that far.
    changed: int
    repeated: int
    seen: tuple[float, ...]
    passed: tuple[float, ...]

    @property
    def tampering(self) -> str | None:
        return KINDS.get(self.plan.action) if self.done else None

    @property
    def where(self) -> str:
        return STATIONS[self.plan.station + (self.plan.action == Action.REROUTE)]

    @property
    def denied(self) -> bool:
        return bool(self.done) and self.plan.action == Action.POLICY

    @property
    def lost(self) -> bool:
        """It was handed to a tap, which never passed it on."""
        return bool(self.sent or self.done) and not self.seen[-1] and not self.denied and self.tampering != "drop"

    @property
    def left(self) -> float:
        """When it left the chain, or was last seen in it."""
        return max(self.sent, *self.seen, *self.passed)


@dataclass(eq=False)
class Record:
    run: Json
    packets: dict[str, list[Packet]]
    answers: list[Json]
    faults: list[Fault]
    erased: dict[str, int]  # How many verdicts at the start of each list are known only from what readers got.

    def events(self, what: str, nodes: tuple[str, ...]) -> list[float]:
        return [at for at, kind, node in self.run["events"] if kind == what and node in nodes]

    def spans(self, begin: str, end: str, node: str) -> list[tuple[float, float]]:
        ends = self.events(end, (node,))
        return [
            (since, next((at for at in ends if at > since), self.run["end"])) for since in self.events(begin, (node,))
        ]

    def without_majority(self) -> list[tuple[float, float]]:
        """The times in which three or more of the five ledgers were dead or paused."""
        away, spans, since = set[str](), [], 0.0
        for at, what, node in sorted(self.run["events"]):
            if node in LEDGERS and what in ("dead", "pause", "start", "resume"):
                (away.add if what in ("dead", "pause") else away.discard)(node)
                if 2 * len(away) > len(LEDGERS):
                    since = since or at
                elif since:
                    spans.append((since, at))
                    since = 0.0
        return spans


def seconds(time: str) -> float:
    return datetime.fromisoformat(time).timestamp()


def connection_of(row: Json) -> Connection | None:
    return (row["src_ip"], row["src_port"], row["dest_ip"], row["dest_port"], row["proto"]) if "src_ip" in row else None


def restore_erased(run: Json, answers: list[Json], chain: str) -> int:
    """Puts back what retention took from the last listings, so that every verdict is judged. Returns how many."""
    read = {row["sequence"]: row for each in answers if each["chains"] == [chain] for row in each.get("verdicts", [])}
    first = next((row["sequence"] for row in run["before"][chain]), math.inf)
    rows = [row for sequence, row in sorted(read.items()) if sequence < first]
    for listing in ("before", "verdicts"):
        run[listing][chain][:0] = rows
    shared = {"0": "pool", "1": "strays"}
    types = {row["flow"]: shared.get(row["flow"].split("-")[1], "connection") for row in rows}
    run["flows"][chain][:0] = [{"flow": flow, "type": kind} for flow, kind in types.items()]
    return len(rows)


def load(folder: Path) -> Record:
    run = json.loads((folder / "run.json").read_text())
    packets: dict[str, list[Packet]] = {chain.name: [] for chain in CHAINS}
    traces = struct.iter_unpack("<22q", (folder / "traces").read_bytes())
    plans = traffic.make(run["seed"], run["seconds"], run["repeats"], run["load"], run.get("density", 1))
    inline = [chain.way(run["attach"], chain.taps[0]) == "inline" for chain in CHAINS]
    for number, (plan, trace) in enumerate(zip(plans, traces, strict=True)):
        sent, sent_by, times = trace[0] / 1e9, trace[1] / 1e9, tuple(at / 1e9 for at in trace[6:])
        came_by = (
            times[0] if inline[plan.chain] else sent_by
        )  # An inline tagger may date a packet as late as it leaves.
        packets[CHAINS[plan.chain].name].append(
            Packet(number, plan, sent, came_by, trace[2], trace[3] / 1e9, trace[4], trace[5], times[:8], times[8:])
        )
    with (folder / "answers.jsonl").open() as lines:
        answers = list(map(json.loads, lines))
    erased = {chain.name: restore_erased(run, answers, chain.name) if run["retention"] else 0 for chain in CHAINS}
    return Record(run, packets, answers, [Fault(**fault) for fault in run["faults"]], erased)
