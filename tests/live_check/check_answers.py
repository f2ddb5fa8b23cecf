"""Holds the API's other answers against the list: filters, a connection's verdicts, incidents, totals and exports."""

import re
from collections import Counter

from blocks import Block, Layout
from check_reads import LONGEST_WAIT_S, is_steady
from readers import Json
from record import Record, seconds
from tally import Tally
from topology import Chain

try:
    from jsonschema import Draft202012Validator
except ImportError:
    Draft202012Validator = None

KEPT_CHANGES = 64  # operations.md. A restore makes the version leap.
PERIOD_SLACK_S = 5.0 + LONGEST_WAIT_S  # api.md: what a period may hold beyond its ends.


def names(part: Json, query: Json) -> bool:
    return "src_ip" in part and all(
        value in ((part[f"src_{key}"], part[f"dest_{key}"]) if key in ("ip", "port") else (part[key],))
        for key, value in query.items()
    )


def may_be_about(block: Block, query: Json) -> bool:
    """api.md: in the pool or the strays, a finding that names no connection may be of any."""
    return any(
        names(each, query) or "src_ip" not in each and (block.kind != "connection" or names(block.row, query))
        for each in block.row["findings"]
    )


def matches(block: Block, query: Json) -> bool:
    row = block.row
    if "verdict" in query:
        return row["verdict"] in query["verdict"].split(",")
    if "flow" in query:
        return bool(row["flow"] == query["flow"] or block.kind == "open" and query["flow"].startswith(block.log))
    if "since" in query:
        waited_then = "waited_us" in row and block.last >= seconds(query["since"])
        return bool((row["last_time"] >= query["since"] or waited_then) and row["first_time"] <= query["until"])
    return not query or block.kind == "open" or names(row, query) or may_be_about(block, query)


def may_share_period(record: Record, block: Block, query: Json) -> bool:
    """Whether the block is near the period, or a fault may have put both in one backlog."""
    since, until = seconds(query["since"]), seconds(query["until"])
    is_near = since - PERIOD_SLACK_S <= block.last and block.first <= until + PERIOD_SLACK_S
    return is_near or not is_steady(record, min(block.first, since), max(block.last, until))


def clauses(summary: str) -> list[str]:
    return sorted(re.split("; or perhaps |, or |; ", summary))


def is_told_alike(last: Json | None, earlier: Json | None, version: int) -> bool:
    """openapi.json: an incident names the settings, and relies on them, only while they are the present ones."""
    if last and earlier and last["type"] != "settings_changed" and earlier.get("settings_version", version) < version:
        last = last | {"summary": clauses(last["summary"].replace(", or to it against a selector", ""))}
        earlier = earlier | {"summary": clauses(earlier["summary"])}
        del earlier["settings_version"]
    return last == earlier


def check_incidents(record: Record, chain: Chain, blocks: list[Block], tally: Tally) -> None:
    forward, backward = (
        [each for each in listing if each["chain"] == chain.name]
        for listing in record.run["asked"]["incidents"][chain.tenant]
    )
    listed = {each["id"]: each for each in forward}
    streamed = {
        a["incident"]["id"]: a["incident"] for a in record.answers if a.get("incident", {}).get("chain") == chain.name
    }
    tally.counts["incidents"] += len(listed)
    version = next(each["settings_version"] for each in record.run["asked"]["chains"] if each["name"] == chain.name)
    for how, others in (("read backward", {each["id"]: each for each in backward}), ("followed", streamed)):
        for name in sorted(listed.keys() | others.keys()):
            if not is_told_alike(listed.get(name), others.get(name), version):
                tally.broke("incident_feeds_differ", f"listed {listed.get(name)}", f"{how} {others.get(name)}")
    spans = [
        (int(each["start"].split(".")[1]), int(each["end"].split(".")[1]), each)
        for each in listed.values()
        if "start" in each
    ]
    for block in blocks:
        row = block.row
        if row["verdict"] == "clean" or row["verdict"] == "unverifiable" and not row["packets"] and not block.packets:
            continue
        over = [each for start, end, each in spans if start <= row["sequence"] < end]
        kinds = {
            finding["kind"]
            for each in over
            if each.get("flow", row["flow"]) == row["flow"]
            for finding in each.get("findings", ())
        }
        if not (
            kinds >= {finding["kind"] for finding in row["findings"]}
            if row["findings"]
            else any(each.get("reason") == row["reason"] for each in over)
        ):
            tally.broke("verdict_without_incident", block)
    told, found = Counter[tuple[str, str]](), Counter[tuple[str, str]]()
    for counts, rows in ((told, listed.values()), (found, [block.row for block in blocks])):
        for finding in (finding for row in rows for finding in row.get("findings", ())):
            counts[finding["kind"], finding["where"]] += finding["packets"] + finding.get("sequels", 0)
    if told != found:
        tally.broke(
            "incidents_miscount", f"{chain.name}: {told - found} more and {found - told} fewer than its verdicts"
        )
    if missing := set(range(max(2, version - KEPT_CHANGES + 1), version + 1)) - {
        each["settings_version"] for each in listed.values() if each["type"] == "settings_changed"
    }:
        tally.broke("change_without_incident", f"{chain.name}: versions {missing}")


def check_answers(record: Record, chain: Chain, layout: Layout, tally: Tally) -> None:
    asked, rows = record.run["asked"], record.run["before"][chain.name]
    erased = record.erased[chain.name]
    blocks = layout.blocks[erased : len(rows)]
    for name, query, got in asked["filters"]:
        if name == chain.name:
            tally.counts["filtered_reads"] += 1
            wanted = [block.row["sequence"] for block in blocks if matches(block, query)]
            if "since" in query and (more := set(got) - set(wanted)):  # api.md: and one stretch of the list.
                near = (block.row["sequence"] for block in blocks if may_share_period(record, block, query))
                wanted = sorted({each for each in near if min(more) <= each <= max(more)}.union(wanted))
            if got != wanted:
                tally.broke(
                    "filter_wrong",
                    f"{name} {query}: {sorted(set(got) - set(wanted))[:5]} extra, "
                    f"{sorted(set(wanted) - set(got))[:5]} missing",
                )
    for name, query, pooled, verdicts, findings in asked["connections"]:
        if name == chain.name:
            own = [block.row["sequence"] for block in blocks if names(block.row, query)]
            named = [block.row["sequence"] for block in blocks if may_be_about(block, query)]
            if pooled == bool(own) or not set(own) <= set(verdicts) or sorted(findings) != named[-100:]:
                tally.broke(
                    "connection_read_wrong",
                    f"{name} {query}: pooled {pooled}, verdicts {verdicts[:9]} for {own[:9]}, "
                    f"findings {findings} for {named}",
                )
    if asked["exports"][chain.name] != {"exit": 3 if erased else 0, "rows": rows[erased:]}:
        tally.broke("export_wrong", f"{chain.name}: exit {asked['exports'][chain.name]['exit']}")
    summary = next(each for each in asked["chains"] if each["name"] == chain.name)
    total = {
        verdict: sum(row["packets"] for row in rows if row["verdict"] == verdict)
        for verdict in ("clean", "tampered", "unverifiable")
    }
    if summary.get("verdicts", 0) != len(rows) or any(
        summary.get("total", {}).get(key, 0) != value for key, value in total.items()
    ):
        tally.broke("totals_wrong", f"{chain.name}: {summary.get('total')} for {total}")
    if not record.run["retention"]:
        check_incidents(record, chain, blocks, tally)
    if Draft202012Validator:
        schema = Draft202012Validator(asked["schema"])
        for block in {
            (*block.row, block.row.get("reason"), str(block.row["findings"])): block for block in blocks
        }.values():
            tally.counts["verdicts_held_to_the_schema"] += 1
            if error := next(schema.iter_errors(block.row), None):
                tally.broke("verdict_malformed", block, f"it does not fit the schema: {error.message}")
