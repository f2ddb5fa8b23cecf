"""Shows that the checks can fail: spoils a true record in one way at a time, and expects the matching violation."""

from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace

from blocks import Block, lay_out
from check_reads import is_steady
from check_verdicts import SHADOW_S
from checks import MAX_DELAY_S, check
from readers import Json
from record import Packet, Record, connection_of
from topology import CHAINS, STATIONS

PLANTS: list[tuple[str, str, Callable[["Forgery"], None]]] = []


class Forgery:
    """A copy of one chain's part of a record."""

    def __init__(self, record: Record, name: str) -> None:
        self.chain = next(chain for chain in CHAINS if chain.name == name)
        own = {key: {name: deepcopy(record.run[key][name])} for key in ("verdicts", "before")}
        self.record = Record(
            record.run | own | deepcopy({key: record.run[key] for key in ("wire", "trespass", "asked")}),
            {name: [replace(packet) for packet in record.packets[name]]},
            deepcopy([answer for answer in record.answers if name in answer["chains"] or "incident" in answer]),
            record.faults,
            record.erased,
        )
        for packet in self.record.packets[name]:  # A busy host's long holds would be a violation before the plant's.
            if packet.sent:
                packet.seen = (min(packet.seen[0], packet.sent + MAX_DELAY_S / 2), *packet.seen[1:])
        self.rows: list[Json] = self.record.run["verdicts"][name]
        self.blocks = lay_out(self.record, self.chain, []).blocks

    def block(self, wanted: Callable[[Block], object]) -> Block:
        return next(block for block in self.blocks if block.packets and block.row["block"] and wanted(block))

    def untouched(self) -> Block:
        return self.block(lambda block: block.row["verdict"] == "clean" or block.row.get("contents") == "intact")

    def tampered(self) -> Block:
        return self.block(
            lambda block: any(p.tampering and not p.plan.copies for p in block.packets) and block.row["findings"]
        )

    def packet(self) -> Packet:
        return next(packet for packet in self.untouched().packets if packet.seen[-1])

    def rewrite(self, block: Block, **fields: object) -> None:
        """Changes a verdict everywhere, as if the product had always said so."""
        reads = [row for answer in self.record.answers for row in answer.get("verdicts", [])]
        for row in [*self.rows, *self.record.run["before"][self.chain.name], *reads]:
            if row["sequence"] == block.row["sequence"]:
                row.update(fields)
                for key in ("reason", "contents") if row["verdict"] != "unverifiable" else ():
                    row.pop(key, None)

    def count(self, violation: str) -> int:
        return sum(name.startswith(violation) for name, _ in check(self.record, [self.chain]).violations)

    def renumber(self) -> None:
        for place, row in enumerate(self.rows):
            row["sequence"] = place


def plants(violation: str, chain: str = "r500") -> Callable[[Callable[[Forgery], None]], None]:
    return lambda spoil: PLANTS.append((violation, chain, spoil))


@plants("false_clean")
def call_a_tampered_block_clean(f: Forgery) -> None:
    f.rewrite(f.tampered(), verdict="clean", findings=[])


@plants("false_intact")
def call_a_tampered_block_intact(f: Forgery) -> None:
    f.rewrite(f.tampered(), verdict="unverifiable", findings=[], reason="timing_noise", contents="intact")


@plants("tampering_unnamed")
def hide_tampering_as_unknown(f: Forgery) -> None:
    f.rewrite(f.tampered(), verdict="unverifiable", findings=[], reason="tap_blind", contents="unknown")


@plants("tampering_unnamed", "idle-injected")
def forget_the_strays(f: Forgery) -> None:
    f.rows.clear()


@plants("false_tampered", "r500-calm")
def call_an_untouched_block_tampered(f: Forgery) -> None:
    f.rewrite(f.untouched(), verdict="tampered", findings=[{"kind": "drop", "packets": 1, "where": "ids>dpi"}])


@plants("wrong_kind_or_hop")
def blame_another_hop(f: Forgery) -> None:
    block = f.tampered()
    f.rewrite(block, findings=[finding | {"where": "ids,dpi", "or": []} for finding in block.row["findings"]])


@plants("policy_count_wrong")
def miscount_policy_drops(f: Forgery) -> None:
    f.rewrite(f.untouched(), policy_drops=f.untouched().row["policy_drops"] + 1)


@plants("policy_count_wrong", "repeats")
def count_a_blocked_copy_twice(f: Forgery) -> None:
    first = f.block(
        lambda b: b.row["policy_drops"] and any(p.denied and p.plan.label == "keepalive" for p in b.packets)
    )
    later = f.block(lambda b: b.row["flow"] == first.row["flow"] and b.row["block"] > first.row["block"])
    f.rewrite(later, policy_drops=later.row["policy_drops"] + 1)


@plants("block_misdated")
def date_a_block_before_its_packets(f: Forgery) -> None:
    block = f.block(lambda block: block.last - block.first > 0.1)
    f.rewrite(block, last_time=block.row["first_time"], waited_us=[0, round((block.last - block.first) * 1e6)])


@plants("tampering_uncounted")
def tell_only_sequels(f: Forgery) -> None:
    for block in f.blocks:
        if findings := block.row["findings"]:
            sequels = [each | {"packets": 0, "sequels": each["packets"] + each.get("sequels", 0)} for each in findings]
            f.rewrite(block, findings=sequels)


@plants("tampering_unnamed", "repeats")
def lose_a_drop_in_a_stream_that_met_no_gap(f: Forgery) -> None:
    block = f.block(
        lambda b: b.row["findings"] and any(p.tampering == "drop" and p.plan.label == "keepalive" for p in b.packets)
    )
    for other in f.blocks:
        if other.row["flow"] == block.row["flow"]:
            f.rewrite(other, verdict="unverifiable", findings=[], reason="identical_copies", contents="unknown")


@plants("clean_without_timing", "jammed")
def call_a_jammed_block_clean(f: Forgery) -> None:
    block = f.untouched()
    f.rewrite(block, verdict="clean")
    f.rows[block.row["sequence"]].pop("carried_by_neighbour", None)


@plants("packet_without_verdict", "per-connection")
def skip_a_whole_flow(f: Forgery) -> None:
    f.rows.remove(next(block.row for block in f.blocks if block.row.get("dest_port") == 53))
    f.renumber()


@plants("block_skipped_or_repeated")
def report_a_block_twice(f: Forgery) -> None:
    row = f.untouched().row
    f.rows.insert(row["sequence"], dict(row))
    f.renumber()


@plants("block_skipped_or_repeated", "one-flow")
def swap_two_blocks(f: Forgery) -> None:
    at = f.block(lambda b: b.kind == "pool" == f.blocks[b.row["sequence"] - 1].kind).row["sequence"]
    f.rows[at - 1], f.rows[at] = f.rows[at], f.rows[at - 1]
    f.renumber()


@plants("block_matches_no_packets", "r50-calm")
def miscount_a_block(f: Forgery) -> None:
    f.rewrite(f.untouched(), packets=f.untouched().row["packets"] + 1)


@plants("shown_verdict_lost_or_changed")
def change_a_shown_verdict(f: Forgery) -> None:
    for rows in (f.rows, f.record.run["before"][f.chain.name]):
        rows[3]["settings_version"] += 1


@plants("shown_verdict_lost_or_changed")
def lose_a_shown_verdict(f: Forgery) -> None:
    f.rows.pop()
    f.record.run["before"][f.chain.name].pop()


@plants("read_out_of_order")
def leave_a_line_out_of_a_stream(f: Forgery) -> None:
    f.record.answers.remove(next(a for a in f.record.answers if a["reader"].startswith("stream") and "verdicts" in a))


@plants("stale_shown_as_current")
def show_old_data_as_current(f: Forgery) -> None:
    next(a for a in f.record.answers if "status" in a and a["got"] > f.record.run["start"] + 2)["status"][
        "elapsed_ms"
    ] += 2100


@plants("age_understated")
def halve_the_ages(f: Forgery) -> None:
    for answer in f.record.answers:
        if "status" in answer and answer["status"]["freshness"]["age_ms"]:
            answer["status"]["freshness"]["age_ms"] //= 2


@plants("idle_shown_as_behind", "idle")
def call_an_idle_chain_behind(f: Forgery) -> None:
    answer = next(a for a in f.record.answers if "freshness" in a and is_steady(f.record, a["asked"] - 2, a["got"]))
    answer["freshness"] = {"behind": True, "age_ms": None}


@plants("late_in_steady_state", "r500-calm")
def deliver_two_seconds_late(f: Forgery) -> None:
    for answer in f.record.answers:
        answer["got"] += 2


@plants("bytes_changed")
def change_a_byte(f: Forgery) -> None:
    f.packet().changed = 1


@plants("packet_lost_by_live_tap")
def lose_a_packet_in_the_exit(f: Forgery) -> None:
    packet = f.packet()
    packet.seen = (*packet.seen[:-1], 0)


@plants("packet_held_by_live_tap")
def stop_a_packet_in_the_exit(f: Forgery) -> None:
    packet = f.packet()
    packet.seen = (*packet.seen[:-1], packet.seen[-1] + 0.2)


@plants("shown_unsaved")
def show_verdicts_with_three_ledgers_dead(f: Forgery) -> None:
    start = f.record.run["start"]
    f.record.run["events"] = f.record.run["events"] + [
        [start + at, what, f"ledger-{n}"] for at, what in ((2, "dead"), (6, "start")) for n in (1, 2, 3)
    ]


@plants("shown_unsaved")
def show_an_unknown_verdict_with_three_ledgers_dead(f: Forgery) -> None:
    f.rewrite(block := f.untouched(), verdict="unverifiable", reason="tap_blind", contents="unknown")
    since = max(packet.left for packet in block.packets) - 1e-5
    for row in f.rows:
        row["settings_version"] += row is not block.row  # So that no other counts as shown.
    f.record.run["events"] = f.record.run["events"] + [
        [since + at, what, f"ledger-{n}"] for at, what in ((0, "dead"), (6, "start")) for n in (1, 2, 3)
    ]


@plants("behind_for_good")
def never_catch_up(f: Forgery) -> None:
    next(a for a in reversed(f.record.answers) if a.get("more") is False)["freshness"] = {
        "behind": True,
        "age_ms": None,
    }


@plants("held_past_max_delay")
def hold_packets_longer(f: Forgery) -> None:
    for packet in f.record.packets[f.chain.name][::20]:
        packet.seen = (packet.seen[0] + 0.09 * bool(packet.seen[0]), *packet.seen[1:])


@plants("filler_packets")
def add_a_packet(f: Forgery) -> None:
    f.record.run["wire"]["unknown"] += 1


@plants("tenant_not_refused")
def let_a_stranger_read(f: Forgery) -> None:
    f.record.run["trespass"][0][1] = 200


@plants("end_of_range_called_untouched")
def stretch_a_range_over_a_clean_block(f: Forgery) -> None:
    clean = {(row["flow"], row["block"] + 1) for row in f.rows if row["verdict"] == "clean"}
    block = f.block(lambda block: block.row["findings"] and (block.row["flow"], block.row["block"]) in clean)
    f.rewrite(block, range=[block.row["block"] - 1, block.row["block"]])


@plants("told_twice")
def tell_a_finding_twice(f: Forgery) -> None:
    block = f.tampered()
    f.rewrite(block, findings=block.row["findings"] + block.row["findings"][:1])


@plants("told_twice")
def give_a_drop_a_sequel(f: Forgery) -> None:
    block = f.block(lambda each: [(found["kind"], found["packets"]) for found in each.row["findings"]] == [("drop", 1)])
    f.rewrite(block, findings=[block.row["findings"][0] | {"sequels": 1}])


@plants("told_twice", "r3000")
def tell_a_prompt_reroute_as_a_drop_and_a_stray(f: Forgery) -> None:
    def rerouted(block: Block) -> list[Packet]:
        return [packet for packet in block.packets if packet.tampering == "reroute" and not packet.plan.copies]

    block = f.block(rerouted)
    packet, findings = rerouted(block)[0], block.row["findings"]
    told = next(finding for finding in findings if connection_of(finding) == packet.plan.connection)
    drop = told | {"kind": "drop", "where": STATIONS[packet.plan.station], "or": []}
    f.rewrite(block, findings=[drop if finding is told else finding for finding in findings])
    flow = f"{block.log}-stray"
    f.record.run["flows"] = {f.chain.name: [*f.record.run["flows"][f.chain.name], {"flow": flow, "type": "strays"}]}
    f.rows.append(block.row | {"flow": flow, "block": 0, "range": [0, 0], "packets": 1, "findings": [told]})
    f.renumber()


@plants("block_matches_no_packets", "r3000")
def miscount_a_busy_pool(f: Forgery) -> None:
    block = f.block(lambda block: block.kind == "pool")
    f.rewrite(block, packets=block.row["packets"] + 1)


@plants("wrong_block")
def move_a_finding_to_the_next_block(f: Forgery) -> None:
    block = f.block(lambda b: b.kind == "pool" and any(p.tampering == "drop" and not p.plan.copies for p in b.packets))
    later = f.block(
        lambda other: other.row["flow"] == block.row["flow"] and other.row["block"] == block.row["block"] + 1
    )
    f.rewrite(later, verdict="tampered", findings=later.row["findings"] + block.row["findings"])
    f.rewrite(block, verdict="unverifiable", findings=[], reason="identical_copies", contents="unknown")


@plants("wrong_connection")
def name_a_bystander(f: Forgery) -> None:
    block = f.tampered()
    f.rewrite(block, findings=[finding | {"src_port": 1} for finding in block.row["findings"]])


@plants("unknown_without_cause", "r500-calm")
def blame_a_healthy_tap(f: Forgery) -> None:
    f.rewrite(f.untouched(), verdict="unverifiable", reason="tap_overflow", contents="unknown", where="ids")


@plants("unknown_without_cause", "r500-calm")
def double_a_shadow_on_a_chain_that_never_moved(f: Forgery) -> None:
    block = f.block(lambda b: b.row["verdict"] == "clean" and is_steady(f.record, b.first - 2 * SHADOW_S, b.last))
    f.rewrite(block, verdict="unverifiable", reason="late_or_injected", contents="unknown", where="ids>dpi")
    restart = [[block.first - 2 * SHADOW_S + at, what, "witness-2"] for at, what in ((0, "kill"), (0.1, "start"))]
    f.record.run["events"] = f.record.run["events"] + restart


@plants("packet_lost_by_")
def lose_a_packet_in_the_tagger(f: Forgery) -> None:
    packet = f.packet()
    packet.seen = packet.passed = (0,) * 8


@plants("verdict_without_incident")
def leave_out_an_incident(f: Forgery) -> None:
    listing = f.record.run["asked"]["incidents"][f.chain.tenant][0]
    listing[:] = [each for each in listing if "modify" not in (found["kind"] for found in each.get("findings", ()))]


@plants("filter_wrong")
def skip_a_match(f: Forgery) -> None:
    next(got for name, _, got in f.record.run["asked"]["filters"] if name == f.chain.name and got).pop()


@plants("filter_wrong")
def ignore_every_period(f: Forgery) -> None:
    for name, query, got in f.record.run["asked"]["filters"]:
        if name == f.chain.name and "since" in query:
            got[:] = [row["sequence"] for row in f.record.run["before"][name]]


@plants("export_wrong")
def cut_an_export_short(f: Forgery) -> None:
    f.record.run["asked"]["exports"][f.chain.name]["rows"].pop()


def run(record: Record) -> dict[str, int]:
    missed = 0
    for violation, chain, spoil in PLANTS:
        forgery = Forgery(record, chain)
        before = forgery.count(violation)
        spoil(forgery)
        caught = forgery.count(violation) > before
        missed += not caught
        print(f"planted {spoil.__name__}: {'caught as ' + violation if caught else 'MISSED'}")
    return {"planted": len(PLANTS), "planted_missed": missed}
