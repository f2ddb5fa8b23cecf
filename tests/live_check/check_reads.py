"""Holds what tenants read against the final list, and against the times at which blocks left the chain."""

import math
from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate, pairwise

from blocks import LONGEST_BLOCK_S, Block, Layout
from readers import Json
from record import Packet, Record
from tally import Tally
from topology import Chain
from trouble import OVERTAKEN_HOLD_S

PROMISED_S = 2.0
ROUNDING_S = 0.002  # age_ms and elapsed_ms are whole milliseconds.
CLOCK_ERROR_S = 0.11  # deciding.md: a stray is dated by another tap's clock.
RECOVERY_S = 10.0  # Steady state resumes this long after the last fault.
LONGEST_WAIT_S = 6.0  # verdicts.md: the most that tampering delays a verdict.


def is_steady(record: Record, since: float, until: float) -> bool:
    return since > record.run["start"] and all(
        until < fault.start or since > fault.end + RECOVERY_S for fault in record.faults
    )


def left_at(block: Block) -> float:
    """When a block's last packet left. The first of an open-ended record's blocks had ended within 1.5 s."""
    if not block.packets:
        return block.last + CLOCK_ERROR_S if block.kind == "strays" and block.row["packets"] else math.inf
    return max(
        packet.left for packet in block.packets if packet.sent <= block.packets[0].sent + 1.5 or block.kind != "open"
    )


def decidable_at(block: Block) -> float:
    """No verdict waits for a packet that a station or a tap has kept past the least limit, nor a record for any."""
    if block.kind == "open":
        return block.last

    def last_in_time(packet: Packet) -> float:
        times = sorted(time for time in (packet.sent, *packet.seen, *packet.passed) if time)
        return next((time for time, after in pairwise(times) if after - time > OVERTAKEN_HOLD_S), times[-1])

    return max(map(last_in_time, block.packets), default=math.inf)


class Reads:
    def __init__(self, record: Record, chain: Chain, layout: Layout, tally: Tally) -> None:
        self.record, self.chain, self.blocks, self.tally = record, chain, layout.blocks, tally
        self.timed = (
            not chain.slow and not chain.tamperings_per_s
        )  # On the others, more than a fault may delay a verdict.
        self.answers = [answer for answer in record.answers if chain.name in answer["chains"]]
        self.left = [left_at(block) for block in layout.blocks]
        self.oldest_from = [*accumulate(reversed(self.left), min, initial=math.inf)][::-1]
        self.shown = [math.inf] * len(layout.blocks)
        self.horizons: list[tuple[float, float]] = []
        self.behind_since: dict[str, float] = {}

    def run(self) -> None:
        final = self.record.run["verdicts"][self.chain.name]
        if (before := self.record.run["before"][self.chain.name]) != final[: len(before)]:
            self.tally.broke("shown_verdict_lost_or_changed", f"{self.chain.name}: the two last listings differ")
        cursors: dict[str, int] = defaultdict(int)
        for answer in self.answers:
            reader, rows = answer["reader"], answer.get("verdicts", [])
            place = (rows[0]["sequence"] if rows else 0) if answer.get("again") else cursors[reader]
            for row in rows:
                self.tally.counts["verdict_reads"] += 1
                if row["sequence"] != place:
                    self.tally.broke(
                        "read_out_of_order", f"{reader} got #{row['sequence']} of {self.chain.name}, not #{place}"
                    )
                place = row["sequence"] + 1
                if final[place - 1 : place] != [row]:
                    self.tally.broke("shown_verdict_lost_or_changed", f"{reader} read {row}")
                else:
                    self.shown[place - 1] = min(self.shown[place - 1], answer["got"])
            if not answer.get("again"):
                cursors[reader] = place
            if "status" in answer or answer.get("more") is False:
                self.check_freshness(answer, min(place, len(final)))
        for reader, since in self.behind_since.items():
            self.tally.broke("behind_for_good", f"{reader} on {self.chain.name}, from {since - self.tally.start:.3f} s")
        self.check_delays()
        self.check_saved()

    def check_saved(self) -> None:
        """A block that left while only a minority of the ledgers ran has no verdict until a majority does."""
        for since, until in self.record.without_majority():
            for block, left, shown in zip(self.blocks, self.left, self.shown):
                if since < min(left, decidable_at(block)) < until:
                    self.tally.counts["blocks_without_majority"] += 1
                    if shown < until:
                        self.tally.broke("shown_unsaved", block)

    def check_freshness(self, answer: Json, count: int) -> None:
        """The answer was made no sooner than `at`, and its reader had `count` verdicts with it."""
        status, tally = answer.get("status", answer), self.tally
        at = answer["asked"] + status.get("elapsed_ms", 0) / 1000
        age = status["freshness"]["age_ms"]
        behind = status["freshness"]["behind"] and (
            len(answer["chains"]) == 1 or self.chain.name in status["behind_chains"]
        )
        tally.counts["answers_behind" if behind else "answers_current"] += 1
        if behind:
            self.behind_since.setdefault(answer["reader"], answer["got"])
        elif since := self.behind_since.pop(answer["reader"], None):
            tally.spells += [(since, answer["got"])] * self.timed
            if since > tally.start:
                tally.samples["behind_ms"].append(answer["got"] - since)
        true_age = at - self.oldest_from[count]
        story = f"{answer['reader']} at {at - tally.start:.3f} s was told {status['freshness']} with {count} verdicts"
        if not behind and true_age > PROMISED_S:
            tally.broke(
                "stale_shown_as_current",
                story,
                f"true age {true_age:.3f} s",
                self.blocks[self.left.index(self.oldest_from[count], count)],
            )
        elif age is not None and true_age > age / 1000 + ROUNDING_S:
            tally.broke(
                "age_understated",
                story,
                f"true age {true_age:.3f} s",
                self.blocks[self.left.index(self.oldest_from[count], count)],
            )
        if "status" not in answer and count < len(self.shown) and self.shown[count] < answer["asked"]:
            tally.broke("read_went_back", story, self.blocks[count])
        if age is not None:
            self.horizons.append((answer["got"], at - age / 1000))
        if (
            not self.chain.rate
            and not self.chain.tamperings_per_s
            and is_steady(self.record, at - PROMISED_S, answer["got"])
        ):
            tally.counts["idle_answers_steady"] += 1
            if behind:
                tally.broke("idle_shown_as_behind", story)

    def settled(self, time: float) -> float:
        """When a reader first heard that everything up to `time` had its verdict."""
        return next((got for got, horizon in self.horizons if horizon > time), math.inf)

    def stall_end(self, block: Block) -> float:
        """verdicts.md: a verdict waits for a hop that holds a packet of its own round. Returns when the last left."""
        packets = (p for p in self.record.packets[self.chain.name] if 0 < p.sent <= block.first + LONGEST_BLOCK_S)
        return max((p.left for p in packets if p.left - p.sent > PROMISED_S), default=0) if self.chain.stall else 0

    def check_delays(self) -> None:
        tally = self.tally
        meddling = sorted(p.done for p in self.record.packets[self.chain.name] if p.done and not p.denied)
        for block, left, shown in zip(self.blocks, self.left, self.shown):
            if not block.packets:
                continue
            timely = shown - left <= PROMISED_S and block.row["verdict"] != "unverifiable"
            tally.counts["packets_in_blocks"] += len(block.packets)
            tally.counts["packets_timely"] += len(block.packets) * timely
            tally.samples["any_delay_ms"].append(min(shown, self.record.run["end"]) - left)
            tally.waits += [(left, min(shown, self.record.run["end"]))] * self.timed
            if shown == math.inf:
                tally.broke("never_shown", block)
            elif is_steady(self.record, left, left + PROMISED_S):
                tally.counts["steady_blocks"] += 1
                tally.samples["steady_delay_ms"].append(shown - left)
                waits = bisect_left(meddling, left - LONGEST_WAIT_S) < bisect_left(meddling, shown)
                if (
                    shown - left > PROMISED_S
                    and waits
                    and (shown - left <= LONGEST_WAIT_S or not is_steady(self.record, left, shown))
                ):
                    tally.counts["steady_blocks_late_near_tampering"] += 1
                elif shown - left > PROMISED_S and shown - self.stall_end(block) <= PROMISED_S:
                    tally.counts["steady_blocks_late_for_a_stall"] += 1
                elif shown - left > PROMISED_S:
                    tally.broke("late_in_steady_state", block, f"read after {shown - left:.3f} s")
