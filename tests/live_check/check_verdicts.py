"""Holds a chain's final list against what was done to its packets."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from itertools import groupby

from blocks import LONGEST_BLOCK_S, Block, Layout
from record import Packet, Record, connection_of
from tally import Tally
from topology import FUNCTIONS, STATIONS, Chain
from traffic import Action, Connection, Planned
from trouble import NEAR_S, OVERTAKEN_HOLD_S, Troubles

SAME_COPY_S = 1.5  # verdicts.md: a policy drop may be counted with a copy this close.
GROUP_S = 4.5  # verdicts.md: a finding among copies waits 4 s at most.
STRAY_SLACK_S = 0.11  # deciding.md: two taps' clocks may be placed 100 ms apart.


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
        if (
            (row["verdict"] == "tampered") != bool(row["findings"])
            or (row["verdict"] == "unverifiable") != ("reason" in row)
            or block.last < block.first
            or not (low <= row["block"] <= high if row["findings"] else low == row["block"] and high in (low, None))
        ):
            tally.broke("verdict_malformed", block, f"range {row['range']}")
        for other in (
            numbered.get((row["flow"], number)) for number in (low, high) if row["findings"] and number != row["block"]
        ):
            if other and says_untouched(other):
                tally.broke("end_of_range_called_untouched", block, f"range {row['range']}", other)
        tally.counts["blocks_with_uncertain_members"] += bool(block.maybe)
    records = [block for block in layout.blocks if block.kind in ("strays", "open") and not says_untouched(block)]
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
        self.all_jammed = record.run.get("jam", False)
        self.inline = {tap for tap in chain.taps if chain.way(record.run["attach"], tap) == "inline"}
        self.home = {packet: block for block in layout.blocks for packet in block.packets}
        self.may_be_home = {packet: block for block in layout.blocks for packet in block.maybe} | self.home
        self.copies: dict[int, list[Packet]] = defaultdict(list)
        for packet in record.packets[chain.name]:
            self.copies[packet.plan.copies].append(packet)
        self.copies[0] = []
        self.tampered = [packet for packet in record.packets[chain.name] if packet.tampering]
        self.claims = [
            Claim(
                block,
                [(each["kind"], each["where"]) for each in (finding, *finding.get("or", ()))],
                self.as_it_entered(block, connection_of(finding)),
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
        self.unreported = list(self.tampered)

    def as_it_entered(self, block: Block, named: Connection | None) -> Connection | None:
        """A name that the NAT made is wrong, but the rest of its finding is judged. See translate() in wire.cpp."""
        if not named or not named[0].startswith(("199.", "2101:")):
            return named
        self.broke("translated_name", block, str(named))
        source, dest = (re.sub("^(2101|1f01):", "2001:", re.sub(r"^19[79]\.", "198.", named[at])) for at in (0, 2))
        return source, named[1], dest, *named[3:]

    def match(self, agrees: Callable[[Claim, Packet], bool], count: str = "") -> list[tuple[Claim, Packet]]:
        pairs = []
        for packet in list(self.unreported):
            if claim := min(
                (claim for claim in self.claims if agrees(claim, packet)),
                default=None,
                key=lambda claim: (claim.sequel, abs(claim.block.last - packet.done)),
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
            and (home is None or bool(packet.plan.copies or self.troubles.near(packet.done, packet.done)))
        )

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

    def match_rightly_told(self) -> None:
        self.match(
            lambda c, p: c.names(p, 1) and bool(c.connection) and self.in_place(c, p), "tamperings_named_exactly"
        )
        self.match(lambda c, p: c.names(p) and bool(c.connection) and self.in_place(c, p), "tamperings_named_under_or")
        self.match(lambda c, p: c.names(p) and self.in_place(c, p), "tamperings_named_without_their_connection")
        self.match(lambda c, p: c.names(p) and self.in_another_flows_copy(c, p), "tamperings_named_in_a_copys_flow")
        self.match(lambda c, p: c.names(p) and self.in_a_stray(c, p), "tamperings_named_in_a_stray")
        self.match(lambda c, p: c.names(p) and self.shares_a_lapse(c, p), "tamperings_named_in_another_flow_of_a_lapse")

    def run(self) -> None:
        tally = self.tally
        tally.counts["tamperings"] += len(self.tampered)
        tally.counts["tamperings_of_repeats"] += sum(bool(packet.plan.copies) for packet in self.tampered)
        self.match_overdue_reroutes()
        # What is counted must have a deed of its own, so it chooses first.
        sequels = [claim for claim in self.claims if claim.sequel]
        self.claims = [claim for claim in self.claims if not claim.sequel]
        self.match_rightly_told()
        self.claims += sequels
        untold = len(self.unreported)
        self.match_rightly_told()
        tally.counts["tamperings_told_only_as_sequels"] += untold - len(self.unreported)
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
            self.judge_unreported(packet)
        self.check_blocks()

    def is_lost_in_a_stream(self, packet: Packet) -> bool:
        """deciding.md: copies that touch a gap cannot be counted. None from the deed to the gap may be vouched for."""
        original = self.parents.get(packet.plan.parent, packet)
        if original not in self.home or self.home[original].row.get("reason") != "identical_copies":
            return False
        stream = [copy for copy in self.copies[original.plan.copies] if copy in self.home]
        for _, copies in groupby(stream, lambda copy: says_untouched(self.home[copy])):
            if original in (row := list(copies)):
                return bool(self.troubles.near(row[0].sent, row[-1].sent))
        return False

    def judge_unreported(self, packet: Packet) -> None:
        """It may go unnamed only beside a tap's trouble, and if a verdict owns up to that time."""
        time = packet.passed[packet.plan.station] if packet.tampering == "inject" else packet.done
        # A kernel tagger counts the held packets that it drops, so those leave no room for another.
        block, troubles = self.home.get(packet), self.troubles.near(
            time, time, lambda t: t.kind != "loss" or t.tap in self.inline
        )
        station = packet.plan.station
        beside = (
            self.chain.taps[(station + 1) // 2 : (station + 1) // 2 + 1]
            if station % 2
            else self.chain.taps[station // 2 : station // 2 + 2]
        )
        if packet.tampering == "inject" and packet.lost and not any(packet.seen):
            self.tally.counts["injections_into_a_dead_tap"] += 1
        elif self.is_lost_in_a_stream(packet):
            self.tally.counts["tamperings_unnamed_in_a_stream_that_met_a_gap"] += 1
        elif not troubles:
            self.tally.broke("tampering_unnamed", block or self.chain.name, packet)
        elif not block and not any(near(each, time) and each.row.get("contents") == "unknown" for each in self.blocks):
            self.tally.broke("tampering_hidden" + self.setting(time, time), self.chain.name, packet)
        elif packet.tampering in ("drop", "modify") and not any(
            t.loses_log or t.tap in beside or t.tap == self.chain.taps[0] for t in troubles
        ):
            self.tally.broke(
                "excused_by_a_far_tap" + self.setting(time, time),
                block or self.chain.name,
                packet,
                str({t.tap for t in troubles}),
            )
        else:
            self.tally.counts["tamperings_unnamed_beside_trouble"] += 1

    def has_cause(self, block: Block) -> bool:
        packets, reason = block.packets + block.maybe, block.row["reason"]
        if reason == "identical_copies" and (
            block.kind == "strays" or any(p.plan.copies or p.plan.action == Action.REPLAY for p in packets)
        ):
            return True
        if reason == "settings_changed" and block.row["sequence"] == 0 and block.last < self.tally.start:
            return True  # A new chain in the kernel has a record for the time until its tagger attached.
        if reason == "function_silent" and any(p.denied or p.passed[1] - p.seen[1] > OVERTAKEN_HOLD_S for p in packets):
            return bool(block.row["where"] == FUNCTIONS[0])
        return bool(self.troubles.near(block.first, block.last))

    def check_blocks(self) -> None:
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
                and (says_untouched(block) or not self.troubles.near(block.first, block.last))
            ):
                self.check_policy_drops(block)

    def check_policy_drops(self, block: Block) -> None:
        denied = [packet for packet in block.packets if packet.denied]
        self.tally.counts["policy_drops"] += len(denied)
        if block.row["policy_drops"] == len(denied) and not block.row["policy_sends"]:
            return
        rivals = {
            copy
            for packet in block.packets
            for copy in self.copies[packet.plan.copies]
            if copy.denied and copy in self.home
        }
        together = SAME_COPY_S + self.chain.lags[1]  # Copies this close are in the firewall at once.
        homes = {packet: set(self.twins(packet, max(together, 2 * (packet.left - packet.sent)))) for packet in rivals}
        doubt = Counter(
            self.home[packet] is block for packet in rivals if block in homes[packet] and len(homes[packet]) > 1
        )
        if not -doubt[True] <= block.row["policy_drops"] - len(denied) <= doubt[False] or block.row["policy_sends"]:
            self.broke(
                "policy_count_wrong",
                block,
                f"it counts {block.row['policy_drops']} of {len(denied)}",
                *(p for p in rivals if any(not copy.denied for copy in self.copies[p.plan.copies])),
            )


def benign_delays(record: Record, chain: Chain) -> int:
    return sum(packet.plan.action == Action.DELAY and bool(packet.done) for packet in record.packets[chain.name])
