"""Runs every check on a record."""

from collections import Counter
from collections.abc import Iterable

from blocks import lay_out
from check_answers import check_answers
from check_packets import check_packets
from check_reads import PROMISED_S, Reads
from check_retention import check_retention
from check_verdicts import Judge, benign_delays, check_list
from faults import Fault
from readers import Json
from record import Record, seconds
from tally import Tally
from topology import CHAINS, FLOODED, Chain
from trouble import Troubles

MAX_DELAY_S = 0.003


def percentile(samples: list[float], share: float) -> float:
    return sorted(samples)[min(int(len(samples) * share), len(samples) - 1)] if samples else 0


def check_chain(record: Record, chain: Chain, tally: Tally) -> None:
    troubles = Troubles(record, chain)
    tally.counts["seconds_with_late_links"] += sum(trouble.kind == "lateness" for trouble in troubles.all)
    layout = lay_out(record, chain, troubles.all)
    check_packets(record, chain, troubles, tally)
    check_list(layout, tally)
    reads = Reads(record, chain, layout, tally)
    reads.run()
    troubles.settled = reads.settled
    Judge(record, chain, layout, troubles, tally).run()
    check_answers(record, chain, layout, tally)
    check_retention(record, chain, layout, tally)
    tally.counts["harmless_delays"] += benign_delays(record, chain)


def check(record: Record, chains: Iterable[Chain] = CHAINS) -> Tally:
    tally, wire = Tally(record.run["start"]), record.run["wire"]
    if wire["own_losses"]:
        raise RuntimeError(f"the harness's own links lost packets, so the run proves nothing: {wire}")
    for chain in chains:
        check_chain(record, chain, tally)
    if wire["unknown"]:
        tally.broke("filler_packets", f"{wire['unknown']} packets that nobody sent")
    for path, status, expected in record.run["trespass"]:
        tally.counts["requests_to_refuse"] += 1
        if status != expected:
            tally.broke("tenant_not_refused", f"{path} gave {status}")
    for _, what, node in record.run["events"]:
        if what == "power-cut":
            tally.counts["unsynced_bytes_lost"] += int(node.split()[1])
        if what in ("reload", "upgraded"):
            tally.counts["taps_reloaded" if what == "reload" else "upgrades_finished"] += 1
        if what == "stuck":
            tally.broke("node_stuck", node)
        if what == "crashed":
            tally.broke("node_crashed", node)
    for tap in FLOODED.taps:
        for since, until in record.spans("flood", "ebb", tap):
            tally.counts["floods"] += 1
            if not any(
                seconds(row["first_time"]) < until + 1
                and since < seconds(row["last_time"]) + 1
                and (row["findings"] or row.get("contents") == "unknown")
                for row in record.run["asked"]["flooded"]
            ):
                tally.broke("flood_untold", f"at {tap}, from {since - tally.start:.3f} s")
    # The exit holds nothing on purpose, so its wait is what this host's scheduling adds.
    wait, noise = (percentile(tally.samples[name], 0.99) for name in ("tagger_wait_ms", "exit_wait_ms"))
    if wait > MAX_DELAY_S + noise:
        tally.broke(
            "held_past_max_delay", f"1% of packets waited {wait * 1e3:.2f} ms; the host explains {noise * 1e3:.2f}"
        )
    tally.counts["steady_packets"] = len(tally.samples["tagger_wait_ms"])
    tally.counts["steady_packets_over_max_delay"] = sum(wait > MAX_DELAY_S for wait in tally.samples["tagger_wait_ms"])
    return tally


def cost(tally: Tally, fault: Fault) -> dict[str, float]:
    """In seconds: the slowest verdict of a block that the fault could touch, and a reader's longest time behind."""
    spells = [(since, over) for since, over in tally.spells if fault.start <= since < fault.end + PROMISED_S]
    return {
        "verdict": max(
            (shown - left for left, shown in tally.waits if fault.start - PROMISED_S <= left < fault.end + 1), default=0
        ),
        "behind": max((over - since for since, over in spells), default=0),
        "after_repair": max([0, *(over - fault.repaired for _, over in spells)]),
    }


def figures(record: Record, tally: Tally) -> Json:
    spreads = {
        name: {
            label: round(percentile(samples, share) * 1000, 2)
            for label, share in (("p50", 0.5), ("p99", 0.99), ("max", 1))
        }
        for name, samples in sorted(tally.samples.items())
    }
    return {
        "seed": record.run["seed"],
        "seconds": record.run["seconds"],
        "repeats": record.run["repeats"],
        "load": record.run["load"],
        "attach": record.run["attach"],
        "faults": len(record.faults),
        "violations": len(tally.violations),
        "by_name": Counter(name for name, _ in tally.violations),
        "timely_coverage": round(tally.counts["packets_timely"] / max(1, tally.counts["packets_in_blocks"]), 4),
        **dict(sorted(tally.counts.items())),
        **spreads,
    }
