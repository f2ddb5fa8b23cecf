"""Holds a chain's final list against what was done to its packets."""

import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise, takewhile
from typing import TypeVar

from blocks import CLOCK_SLACK_S, LONGEST_BLOCK_S, Block, Layout
from check_reads import is_steady
from readers import Json
from record import Packet, Record, connection_of, seconds
from tally import Tally
from topology import FUNCTIONS, STATIONS, Chain
from traffic import Action, Connection, Planned
from trouble import NEAR_S, OVERTAKEN_HOLD_S, Trouble, Troubles

Seeker = TypeVar("Seeker")
Choice = TypeVar("Choice")

SAME_COPY_S = 1.5  # verdicts.md: a policy drop may be counted with a copy this close.
GROUP_S = 4.5  # verdicts.md: a finding among copies waits 4 s at most.
UNTOLD_WAIT_S = 0.025  # A tagger tells of no shorter wait.
TRIMMED_RATE = 400  # A slower chain's traces fit in its checkpoint.
BLOCKED_AFTER_S = 1.2  # verdicts.md: what a function that may drop holds for longer counts as blocked.
UNLOGGED = ("tap_blind", "tap_overflow", "settings_changed", "tagger_restarted")  # Strays that stand for such packets.
SHADOW_S = 3.0  # deciding.md
MEMORY_S = 36.0  # deciding.md: how long a missing or extra packet is remembered.
STREAM_PAUSE_S = 3.0 + 0.5  # verdicts.md: a pause that ends a stream, and what a run's bounds may add.
STRAY_SLACK_S = 0.11  # deciding.md: two taps' clocks may be placed 100 ms apart.
ALLOWED = (  # Of a deed with no finding.
    "injections_into_a_dead_tap",
    "tamperings_unnamed_in_a_stream_that_met_a_gap",
    "injections_unnamed_in_a_doubled_shadow",
    "tamperings_unnamed_beside_trouble",
)


@dataclass(eq=False)
class Claim:
    """One packet of a finding."""

    block: Block
    readings: list[tuple[str, str]]  # Kind and hop, the likeliest first.
    connection: Connection | None
    sequel: bool  # It may be a deed of its own, or the second trace of one that has been counted.

    def names(self, packet: Packet, among: int = 99) -> bool:
        return (packet.tampering, packet.where) in self.readings[:among] and self.connection in (
            None,
            packet.plan.connection,
        )

    def reaches(self, block: Block | None) -> bool:
        row = self.block.row
        return bool(
            block and block.row["flow"] == row["flow"] and row["range"][0] <= block.row["block"] <= row["range"][1]
        )

    def __str__(self) -> str:
        readings = " or ".join(map(" at ".join, self.readings))
        return f"it claims {readings} of {self.connection} in {self.block.row['range']}"


def says_untouched(block: Block) -> bool:
    return bool(block.row["verdict"] == "clean" or block.row.get("contents") == "intact")


def near(block: Block, time: float) -> bool:
    return block.first - NEAR_S <= time <= block.last + NEAR_S


def holds_doubt_of(stray: Block, block: Block) -> bool:
    return bool(block.row["findings"]) and stray.first <= block.first and block.last <= stray.last


def looks_of(packet: Packet) -> tuple[str, bytes]:
    """What a function with every permission must leave alone. A planned segment begins with its TCP numbers."""
    proto = packet.plan.connection[4]
    return proto, packet.plan.payload[8 * (proto == "TCP") :]


def unmatched(choices: dict[Seeker, list[Choice]], owners: dict[Choice, Seeker] | None = None) -> list[Seeker]:
    """Those that are left over when as many as can have a choice of their own. None in `owners` is left without."""
    owners = {} if owners is None else owners
    placed = set(owners.values())

    def place(seeker: Seeker, tried: set[Choice]) -> bool:
        for choice in sorted(choices[seeker], key=owners.__contains__):
            if choice not in tried:
                tried.add(choice)
                if choice not in owners or place(owners[choice], tried):
                    owners[choice] = seeker
                    return True
        return False

    return [seeker for seeker in choices if seeker not in placed and not place(seeker, set())]


def check_list(layout: Layout, tally: Tally) -> None:
    """One verdict a block, in order, and every packet that passed the tagger in one block or under a record."""
    expected: dict[str, int] = {}
    gapped, closed = set[str](), set[str]()
    numbered = {(block.row["flow"], block.row["block"]): block for block in layout.blocks}
    for place, block in enumerate(layout.blocks):
        row, (low, high) = block.row, block.row["range"]
        tally.counts["verdicts"] += 1
        tally.counts[row["verdict"]] += 1
        if "reason" in row:
            tally.counts[f"reason_{row['reason']}"] += 1
        tally.counts["carried_by_neighbour"] += "carried_by_neighbour" in row
        if row["sequence"] != place:
            tally.broke("sequence_broken", block)
        due = expected.get(row["flow"], 0)
        if row["block"] < due or row["block"] > due and block.log not in gapped or block.log in closed:
            tally.broke("block_skipped_or_repeated", block)
        expected[row["flow"]] = row["block"] + 1
        if block.kind == "open":
            (gapped if row["reason"] == "tap_blind" else closed).add(block.log)
        if not block.fits or block.kind == "unlisted":
            tally.broke("block_matches_no_packets", block, f"{len(block.maybe)} were sent then")
        if block.kind in ("pool", "connection") and block.last - block.first > LONGEST_BLOCK_S:
            tally.broke("block_too_long", block)
        if block.packets and block.kind != "open":
            first, last = block.packets[0], block.packets[-1]
            begins_late = seconds(row["first_time"]) > first.sent + UNTOLD_WAIT_S
            if begins_late or seconds(row["last_time"]) < last.sent - CLOCK_SLACK_S:
                tally.broke("block_misdated", block, f"it waited {row.get('waited_us')} us", first, last)
        if (
            (row["verdict"] == "tampered") != bool(row["findings"])
            or (row["verdict"] == "unverifiable") != ("reason" in row)
            or row["last_time"] < row["first_time"]
            or not (low <= row["block"] <= high if row["findings"] else low == row["block"] and high in (low, None))
        ):
            tally.broke("verdict_malformed", block, f"range {row['range']}")
        for other in (
            numbered.get((row["flow"], number)) for number in (low, high) if row["findings"] and number != row["block"]
        ):
            if other and says_untouched(other):
                tally.broke("end_of_range_called_untouched", block, f"range {row['range']}", other)
        tally.counts["blocks_with_uncertain_members"] += bool(block.maybe)
    records = [
        block
        for block in layout.blocks
        if block.kind == "open" or block.kind == "strays" and block.row.get("reason") in UNLOGGED
    ]
    spells: list[list[Packet]] = []
    for packet in layout.skipped:
        if any(
            block.kind == "strays"
            and block.first - STRAY_SLACK_S <= packet.left
            and packet.sent <= block.last + STRAY_SLACK_S
            for block in records
        ):
            tally.counts["unlogged_packets_under_a_stray"] += 1
        elif spells and packet.sent < spells[-1][-1].sent + 1:
            spells[-1].append(packet)
        else:
            spells.append([packet])
    for spell in spells:
        late = any(block.kind == "open" and 0 < block.first - spell[0].sent < LONGEST_BLOCK_S for block in records)
        tally.broke(
            "open_record_starts_late" if late else "packet_without_verdict",
            layout.name,
            f"{len(spell)} packets until {spell[-1].sent - tally.start:.4f} s",
            spell[0],
        )
    for block in layout.blocks:
        if (
            block.fits
            and len(block.maybe) > block.row["packets"]
            and not any(
                other.first - STRAY_SLACK_S <= block.last and block.first <= other.last + STRAY_SLACK_S
                for other in records
            )
        ):
            tally.broke("packet_without_verdict", block, f"{len(block.maybe)} were sent then")


class Judge:
    def __init__(self, record: Record, chain: Chain, layout: Layout, troubles: Troubles, tally: Tally) -> None:
        self.chain, self.blocks, self.troubles, self.tally = chain, layout.blocks, troubles, tally
        self.record, self.all_jammed = record, record.run.get("jam", False)
        self.inline = {tap for tap in chain.taps if chain.way(record.run["attach"], tap) == "inline"}
        self.home = {packet: block for block in layout.blocks for packet in block.packets}
        self.may_be_home = {packet: block for block in layout.blocks for packet in block.maybe} | self.home
        self.copies: dict[int, list[Packet]] = defaultdict(list)
        for packet in record.packets[chain.name]:
            self.copies[packet.plan.copies].append(packet)
        self.copies[0] = []
        self.alike: dict[tuple[str, bytes], list[Packet]] = defaultdict(list)
        for packet in record.packets[chain.name] if record.run["nat"] else ():
            self.alike[looks_of(packet)].append(packet)
        self.tampered = [packet for packet in record.packets[chain.name] if packet.tampering]
        self.claims = [
            Claim(
                block,
                [(each["kind"], each["where"]) for each in (finding, *finding.get("or", ()))],
                self.as_it_entered(block, finding),
                sequel,
            )
            for block in layout.blocks
            for finding in block.row["findings"]
            for sequel in [False] * finding["packets"] + [True] * finding.get("sequels", 0)
        ]
        self.parents: dict[Planned | None, Packet] = {
            packet.plan: packet for packet in record.packets[chain.name] if packet.done
        }
        self.proven: set[Block] = set()
        # A copy's finding may be in more places, so it chooses last.
        self.unreported = sorted(self.tampered, key=lambda packet: bool(packet.plan.copies))

    def as_it_entered(self, block: Block, finding: Json) -> Connection | None:
        """verdicts.md: only an injected packet is named as it appeared behind the NAT. See translate() in wire.cpp."""
        named = connection_of(finding)
        if not named or not named[0].startswith(("199.", "2101:")):
            return named
        if finding["kind"] != "inject" or finding["where"] == STATIONS[0]:
            self.broke("translated_name", block, str(named))
        source, dest = (re.sub("^(2101|1f01):", "2001:", re.sub(r"^19[79]\.", "198.", named[at])) for at in (0, 2))
        return source, named[1], dest, *named[3:]

    def match(self, agrees: Callable[[Claim, Packet], bool], count: str = "") -> list[tuple[Claim, Packet]]:
        pairs = []
        for packet in list(self.unreported):
            if claim := min(
                (claim for claim in self.claims if agrees(claim, packet)),
                default=None,
                key=lambda claim: (
                    claim.sequel,
                    not claim.connection,
                    claim.block is not self.home.get(packet),
                    abs(claim.block.last - packet.done),
                ),
            ):
                self.claims.remove(claim)
                self.unreported.remove(packet)
                self.proven.add(claim.block)
                self.tally.counts[count or "tamperings_misreported"] += 1
                pairs.append((claim, packet))
        return pairs

    def near(self, block: Block, packet: Packet) -> bool:
        """Seconds may pass between these times, in a paused inline tap."""
        original = self.parents.get(packet.plan.parent, packet)
        return any(
            near(block, time) for time in (original.sent, packet.done, packet.passed[packet.plan.station], packet.left)
        )

    def in_place(self, claim: Claim, packet: Packet) -> bool:
        if packet.tampering == "inject":
            return self.near(claim.block, packet) and connection_of(claim.block.row) in (None, packet.plan.connection)
        return claim.reaches(self.may_be_home.get(packet))

    def in_another_flows_copy(self, claim: Claim, packet: Packet) -> bool:
        home = self.may_be_home.get(packet)
        return (not home or home.row["flow"] != claim.block.row["flow"]) and any(
            map(claim.reaches, self.twins(packet, GROUP_S))
        )

    def in_a_stray(self, claim: Claim, packet: Packet) -> bool:
        """verdicts.md: the findings of a block that could not be delimited, or that has no verdict, are strays.

        So may one be that is about any of several copies.
        """
        home = self.home.get(packet)
        return (
            claim.block.kind == "strays"
            and self.near(claim.block, packet)
            and bool(
                home is None
                or packet.plan.copies
                or self.troubles.near(packet.done, packet.done)
                or (not claim.connection and self.lookalikes(packet))
            )
        )

    def lookalikes(self, packet: Packet) -> list[Packet]:
        """permissions.md: those that were inside the NAT together with it count as its copies."""
        return [
            other
            for other in self.alike.get(looks_of(packet), ())
            if other is not packet and other.passed[0] <= packet.seen[2] and packet.passed[0] <= other.seen[2]
        ]

    def take_second_traces(self) -> None:
        """verdicts.md: a packet that was altered or led round is both missing and extra, so it may have one sequel."""
        for packet in self.tampered:
            if packet.tampering not in ("modify", "reroute") or packet in self.unreported:
                continue
            for claim in self.claims:
                if claim.sequel and claim.names(packet) and self.near(claim.block, packet):
                    self.claims.remove(claim)
                    self.tally.counts["sequels_of_counted_deeds"] += 1
                    break

    def match_overdue_reroutes(self) -> None:
        """A packet that is led onto a stalled link is first missing for too long, and then seen past the function.

        verdicts.md: that is a drop in its own block, and then a stray reroute. Neither is taken without the other.
        """
        for packet in [packet for packet in self.unreported if packet.tampering == "reroute"]:
            link, back = packet.plan.station, packet.passed[packet.plan.station + 2]
            near = [claim for claim in self.claims if self.about(claim, packet)]
            drops = [
                claim for claim in near if ("drop", STATIONS[link]) in claim.readings and self.in_place(claim, packet)
            ]
            strays = [claim for claim in near if claim.block.kind == "strays" and claim.names(packet)]
            if back - packet.done > OVERTAKEN_HOLD_S and drops and strays and drops[0] is not strays[0]:
                self.claims.remove(drops[0])
                self.proven.add(drops[0].block)
                self.match(lambda c, p: c is strays[0] and p is packet, "reroutes_told_after_their_drops")

    def shares_a_lapse(self, claim: Claim, packet: Packet) -> bool:
        """One more packet is missing than a tap missed. The finding may go to the flow of any of them."""
        home = self.may_be_home.get(packet)
        return (
            not claim.connection
            and self.near(claim.block, packet)
            and (not home or home.row["flow"] != claim.block.row["flow"])
            and bool(self.troubles.near(packet.done, packet.done, lambda trouble: trouble.kind in ("loss", "overflow")))
        )

    def about(self, claim: Claim, packet: Packet) -> bool:
        return claim.connection == packet.plan.connection and self.near(claim.block, packet)

    def twins(self, packet: Packet, within: float) -> list[Block]:
        return [
            self.may_be_home[copy]
            for copy in self.copies[packet.plan.copies]
            if copy in self.may_be_home and abs(copy.sent - packet.sent) < within
        ]

    def setting(self, first: float, last: float) -> str:
        """Sorts violations by their likely cause. It excuses none."""
        return "".join(
            f"_near_{kind}" for kind in sorted({trouble.kind for trouble in self.troubles.near(first, last)})
        )

    def broke(self, name: str, block: Block, *about: Block | Packet | str) -> None:
        self.tally.broke(name + self.setting(block.first, block.last), block, *about)

    def right_ways(self) -> dict[str, Callable[[Claim, Packet], bool]]:
        return {
            "exactly": lambda c, p: c.names(p, 1) and bool(c.connection) and self.in_place(c, p),
            "under_or": lambda c, p: c.names(p) and bool(c.connection) and self.in_place(c, p),
            "without_their_connection": lambda c, p: c.names(p) and self.in_place(c, p),
            "in_a_copys_flow": lambda c, p: c.names(p) and self.in_another_flows_copy(c, p),
            "in_a_stray": lambda c, p: c.names(p) and self.in_a_stray(c, p),
            "in_another_flow_of_a_lapse": lambda c, p: c.names(p) and self.shares_a_lapse(c, p),
        }

    def match_rightly_told(self) -> list[tuple[Claim, Packet]]:
        ways = self.right_ways().items()
        return [pair for way, agrees in ways for pair in self.match(agrees, f"tamperings_named_{way}")]

    def make_room(self, told: dict[Claim, Packet]) -> None:
        """A nameless finding may fit several deeds. It gives up the one it took, if another claim tells that too."""
        ways, claims = self.right_ways().values(), [*told, *self.claims]
        choices = {
            packet: [
                claim
                for claim in claims
                if claim.names(packet)
                and any(agrees(claim, packet) for agrees in ways)
                and (not claim.sequel or self.may_be_a_second_trace(claim, packet))
            ]
            for packet in (*told.values(), *self.unreported)
        }
        self.unreported = unmatched(choices, told)
        # It also gives up one that needs no finding. Each of those has itself as a last choice.
        excused = {packet for packet in choices if self.outcome_if_unreported(packet)[0] in ALLOWED}
        owners: dict[Claim | Packet, Packet] = {**told, **{p: p for p in self.unreported if p in excused}}
        self.unreported = unmatched({p: [*its, *[p] * (p in excused)] for p, its in choices.items()}, owners)
        self.unreported += [packet for packet in choices if packet in owners]
        told.update((claim, packet) for claim, packet in owners.items() if isinstance(claim, Claim))
        self.claims = [claim for claim in self.claims if claim not in told]
        self.proven.update(claim.block for claim in told)

    def may_be_a_second_trace(self, claim: Claim, packet: Packet) -> bool:
        """verdicts.md: only then may a deed go uncounted. The first trace is its connection's, or is forgotten."""
        since = max(packet.done - MEMORY_S, self.tally.start + CLOCK_SLACK_S)
        if self.chain.rate >= TRIMMED_RATE and not is_steady(self.record, since, packet.done + NEAR_S):
            return True  # handoff.md: it may have moved, with a checkpoint that left traces out.
        # Which copy of a stream was harmed cannot be known, so it may have been the last of the finding's time.
        until = max(packet.done, claim.block.last) if packet.plan.copies else packet.done
        return any(
            other is not packet
            and other.plan.connection == packet.plan.connection
            and -NEAR_S <= packet.done - other.done <= MEMORY_S
            for other in self.tampered
        ) or bool(self.troubles.near(packet.done - MEMORY_S, until))

    def run(self) -> None:
        tally = self.tally
        tally.counts["tamperings"] += len(self.tampered)
        tally.counts["tamperings_of_repeats"] += sum(bool(packet.plan.copies) for packet in self.tampered)
        self.match_overdue_reroutes()
        # What is counted must have a deed of its own, so it chooses first.
        sequels = [claim for claim in self.claims if claim.sequel]
        self.claims = [claim for claim in self.claims if not claim.sequel]
        told = dict(self.match_rightly_told())
        self.claims += sequels
        told.update(self.match_rightly_told())
        self.make_room(told)
        for claim, packet in told.items():
            if not claim.sequel:
                continue
            tally.counts["tamperings_told_only_as_sequels"] += 1
            if not self.may_be_a_second_trace(claim, packet):
                self.broke("tampering_uncounted", claim.block, packet)
        self.take_second_traces()
        self.proven.update(self.may_be_home[packet] for packet in self.tampered if packet in self.may_be_home)
        for claim, packet in self.match(lambda c, p: c.names(p) and self.about(c, p)):
            self.broke(
                "wrong_block", claim.block, packet, str(claim), self.may_be_home.get(packet) or "it has no block"
            )
        for claim, packet in self.match(self.about):
            halves = [other for other in self.claims if self.about(other, packet) and packet.tampering == "modify"][:1]
            self.claims = [other for other in self.claims if other not in halves]
            self.broke("wrong_kind_or_hop", claim.block, packet, *map(str, [claim, *halves]))
        for claim, packet in self.match(lambda c, p: (p.tampering, p.where) in c.readings and self.near(c.block, p)):
            self.broke("wrong_connection", claim.block, packet, str(claim))
        for block in dict.fromkeys(claim.block for claim in self.claims):
            claims = [claim for claim in self.claims if claim.block is block]
            named = {claim.connection for claim in claims}
            truth = [p for p in self.tampered if p.plan.connection in named and self.near(block, p)]
            labels = {
                p.plan.label
                for p in self.may_be_home
                if p.plan.connection in named and p.plan.copies and near(block, p.sent)
            }
            name = (
                "told_twice"
                if len(truth) >= len(claims)
                else "false_finding" if block in self.proven else "false_tampered"
            )
            self.broke(
                name, block, f"{len(claims)} too many; repeats nearby: {sorted(labels)}", str(claims[0]), *truth[:2]
            )
        for packet in self.unreported:
            name, *about = self.outcome_if_unreported(packet)
            if name in ALLOWED:
                tally.counts[name] += 1
            else:
                tally.broke(name, self.home.get(packet) or self.chain.name, packet, *about)
        self.check_blocks()

    def may_hide(self, packet: Packet, trouble: Trouble) -> bool:
        """Whether that tap's trouble is a gap at the hop where this was done."""
        station = packet.plan.station
        last = station + 2 * (packet.tampering == "reroute")
        beside = self.chain.taps[(station + 1) // 2 : last // 2 + 2]
        return trouble.loses_log or trouble.tap in (self.chain.taps[0], *beside)

    def is_lost_in_a_stream(self, packet: Packet) -> bool:
        """deciding.md: copies that met a gap cannot be counted until they pause. None of those may be vouched for."""
        original = self.parents.get(packet.plan.parent, packet)
        if original not in self.home or self.home[original].row.get("reason") != "identical_copies":
            return False
        stream = [copy for copy in self.copies[original.plan.copies] if copy in self.may_be_home]
        if not stream:
            return False

        def end_of(copies: list[Packet]) -> Packet:
            for copy, further in pairwise(copies):
                if abs(further.sent - copy.sent) > STREAM_PAUSE_S or says_untouched(self.may_be_home[further]):
                    return copy
            return copies[-1]

        at = stream.index(original)
        first, last = end_of(stream[at::-1]), end_of(stream[at:])
        return bool(self.troubles.near(first.sent, last.sent, lambda trouble: self.may_hide(packet, trouble)))

    def is_in_a_doubled_shadow(self, block: Block) -> bool:
        """verdicts.md: a busy chain's move just after a lost log excuses extra packets for 3 s more."""
        if self.chain.rate < TRIMMED_RATE or is_steady(self.record, block.first - SHADOW_S, block.last):
            return False
        return block.row.get("contents") == "unknown" and bool(
            self.troubles.near(block.first - SHADOW_S, block.first, lambda trouble: trouble.loses_log)
        )

    def outcome_if_unreported(self, packet: Packet) -> list[str]:
        """It may go unnamed only beside a tap's trouble, and if a verdict owns up to that time."""
        time = packet.passed[packet.plan.station] if packet.tampering == "inject" else packet.done
        # A kernel tagger counts the held packets that it drops, so those leave no room for another.
        block, troubles = self.home.get(packet), self.troubles.near(
            time, time, lambda t: t.kind != "loss" or t.tap in self.inline
        )
        if packet.tampering == "inject" and packet.lost and not any(packet.seen):
            return ["injections_into_a_dead_tap"]
        if self.is_lost_in_a_stream(packet):
            return ["tamperings_unnamed_in_a_stream_that_met_a_gap"]
        if packet.tampering == "inject" and any(
            self.is_in_a_doubled_shadow(each) and each.row["where"] == packet.where and near(each, time)
            for each in self.blocks
            if each.row.get("reason") == "late_or_injected"
        ):
            return ["injections_unnamed_in_a_doubled_shadow"]
        if not troubles:
            return ["tampering_unnamed"]
        if not block and not any(near(each, time) and each.row.get("contents") == "unknown" for each in self.blocks):
            return ["tampering_hidden" + self.setting(time, time)]
        if packet.tampering in ("drop", "modify") and not any(self.may_hide(packet, t) for t in troubles):
            return ["excused_by_a_far_tap" + self.setting(time, time), str({t.tap for t in troubles})]
        return ["tamperings_unnamed_beside_trouble"]

    def has_cause(self, block: Block) -> bool:
        packets, reason = block.packets + block.maybe, block.row["reason"]
        if reason == "identical_copies" and (
            block.kind == "strays" or any(p.plan.copies or p.plan.action == Action.REPLAY for p in packets)
        ):
            return True
        if reason == "identical_copies" and any(
            other.tampering and self.near(block, other)
            for p in packets
            for other in self.alike.get(looks_of(p), ())
            if other is not p
        ):
            return True
        if reason == "late_or_injected" and self.is_in_a_doubled_shadow(block):
            return True
        if reason == "no_evidence" and any(p.tampering and p.plan.copies for p in packets):
            return True  # verdicts.md: another verdict's finding is about it. That finding is judged by itself.
        if reason == "settings_changed" and block.row["sequence"] == 0 and block.last < self.tally.start:
            return True  # A new chain in the kernel has a record for the time until its tagger attached.
        if reason == "function_silent" and block.kind == "strays":  # verdicts.md: the doubt of a tampered block.
            packets = [packet for other in self.blocks if holds_doubt_of(block, other) for packet in other.packets]
        if reason == "function_silent" and any(p.denied or p.passed[1] - p.seen[1] > OVERTAKEN_HOLD_S for p in packets):
            return bool(block.row["where"] == FUNCTIONS[0])
        return bool(self.troubles.near(block.first, block.last))

    def check_blocks(self) -> None:
        counted = []
        silences = [b for b in self.blocks if b.kind == "strays" and b.row.get("reason") == "function_silent"]
        for block in self.blocks:
            row = block.row
            if row["verdict"] == "clean" and (
                self.all_jammed or self.chain.jammed and "carried_by_neighbour" not in row
            ):
                self.tally.broke("clean_without_timing", block)
            self.tally.counts["jammed_blocks"] += self.chain.jammed or self.all_jammed
            if (self.chain.flows, block.kind) in (("connection", "pool"), ("chain", "connection")):
                self.tally.broke("flow_against_policy", block)
            harmed = [packet for packet in block.packets or block.maybe if packet.lost or packet.tampering]
            if says_untouched(block) and harmed and len(harmed) > len(block.maybe) - row["packets"]:
                self.broke("false_clean" if row["verdict"] == "clean" else "false_intact", block, harmed[0])
            if row.get("contents") == "unknown" and not self.has_cause(block):
                self.tally.broke("unknown_without_cause", block)
            if (
                block.fits
                and not block.maybe
                and block.kind != "open"
                and row.get("reason") != "function_silent"
                and not any(holds_doubt_of(stray, block) for stray in silences)
                and (says_untouched(block) or not self.troubles.near(block.first, block.last))
                and not self.is_in_a_doubled_shadow(block)
            ):
                counted.append(block)
        self.check_policy_drops(counted)

    def stand_ins(self, denied: Packet) -> list[Block | None]:
        """verdicts.md: the blocks of the later copies that it may be counted with, up to their next pause."""
        copies = self.alike.get(looks_of(denied)) or self.copies[denied.plan.copies]
        later = [copy for copy in copies if copy.sent >= denied.sent]
        pause = SAME_COPY_S + self.chain.lags[1]
        row = takewhile(lambda pair: pair[1].sent - max(pair[0].sent, *pair[0].seen[1:3]) < pause, pairwise(later))
        return [self.home.get(copy) for _, copy in row]

    def check_policy_drops(self, blocks: list[Block]) -> None:
        """Each denied packet is counted once, in its own block or a stand-in's. Only `blocks` must be exact."""
        homes = {p: [self.home.get(p), *self.stand_ins(p)] for p in self.record.packets[self.chain.name] if p.denied}
        self.tally.counts["policy_drops"] += sum(p.denied for block in blocks for p in block.packets)
        counts = {block: [(block, each) for each in range(block.row["policy_drops"])] for block in blocks}
        fitting = {packet: [count for home in its for count in counts.get(home, ())] for packet, its in homes.items()}
        packets: dict[tuple[Block, int], list[Packet]] = {count: [] for its in counts.values() for count in its}
        for packet, its in fitting.items():
            for count in its:
                packets[count].append(packet)
        for packet, home in self.home.items():
            for count in counts.get(home, ()) if packet.passed[1] - packet.seen[1] > BLOCKED_AFTER_S else ():
                packets[count].append(packet)
        for packet in unmatched({p: its for p, its in fitting.items() if all(home in counts for home in homes[p])}):
            self.broke("policy_count_wrong", self.home[packet], "no block counts", packet)
        for block in {block for block, _ in unmatched(packets)} | {b for b in blocks if b.row["policy_sends"]}:
            self.broke("policy_count_wrong", block, f"it counts {block.row['policy_drops']}, which is too many")


def benign_delays(record: Record, chain: Chain) -> int:
    return sum(packet.plan.action == Action.DELAY and bool(packet.done) for packet in record.packets[chain.name])
