"""What the checks found: violations with their stories, and plain counts."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from blocks import Block
from record import Packet


@dataclass
class Tally:
    start: float
    violations: list[tuple[str, str]] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    samples: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    waits: list[tuple[float, float]] = field(default_factory=list)  # When each block left, and when it was first read.
    spells: list[tuple[float, float]] = field(
        default_factory=list
    )  # When a reader was told `behind`, and then `current`.

    def broke(self, name: str, *about: Block | Packet | str) -> None:
        if "_near_lateness" in name and not name.startswith(("false_clean", "false_intact")):
            self.counts["unjudged_beside_late_links"] += 1
            return
        self.violations.append((name, "; ".join(map(self.describe, about))))

    def describe(self, thing: Block | Packet | str) -> str:
        if isinstance(thing, Block):
            row = thing.row
            return (
                f"{row['chain']} #{row['sequence']} ({thing.kind} block {row['block']}, {row['packets']} packets, "
                f"{thing.first - self.start:.3f} to {thing.last - self.start:.3f} s) "
                f"is {row['verdict']} {row.get('reason', '')}"
                f" {row.get('where', '')}"
            ).rstrip()
        if isinstance(thing, Packet):
            fate = (
                f"{thing.tampering} at {thing.where}" if thing.tampering else "denied" if thing.denied else "untouched"
            )
            return (
                f"packet {thing.number} ({thing.plan.label}, {(thing.sent or thing.done) - self.start:.4f} s, "
                f"{thing.plan.connection}): {fate}{', lost by a tap' if thing.lost else ''}"
            )
        return thing
