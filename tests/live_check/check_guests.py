"""Holds the record of guests.py against the promises. Each packet is unique, and each connection is a flow."""

import copy
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from itertools import accumulate, pairwise
from pathlib import Path
from re import sub

from check_verdicts import unmatched
from readers import Json
from record import connection_of, seconds
from trouble import NEAR_S

SLACK_S, PROMISED_S = 0.0005, 2.0
SILENCES = ("deed_hidden", "deed_unnamed", "")  # The last is allowed.
TIMES = ("first_time", "last_time", "sent", "sent_by", "tagged", "left", "done", "since", "until", "asked", "got")


def untouched(row: Json) -> bool:
    return bool(row["verdict"] == "clean" or row.get("contents") == "intact")


def time_of(packet: Json) -> float:
    return float(packet.get("sent") or packet["done"])


class Check:
    def __init__(self, run: Json, answers: list[Json]) -> None:
        self.run, self.answers = run, answers
        self.counts, self.violations = Counter[str](), list[tuple[str, str]]()
        for event in run["events"]:
            self.counts[event["what"]] += 1
            if event["what"] == "early finish" and not event["refused"]:
                self.broke("finished_too_early", event)
            if event["what"] == "flood":
                self.counts["flood_frames"] += event["frames"]
                if not any(self.overlaps(row, event["since"], event["until"]) for row in self.doubtful("loud")):
                    self.broke("flood_untold", event)
        for incident in run["critical"]:
            self.broke("critical_incident_without_deed", incident["first_time"], incident["summary"])
        for chain in ("web", "calm"):
            self.chain, self.rows = chain, run["verdicts"][chain]
            self.packets = [packet for packet in run["packets"] if packet["chain"] == chain]
            self.deeds = [deed for deed in run["deeds"] if run["packets"][deed["packet"]]["chain"] == chain]
            self.unknown = [row for row in self.rows if row.get("contents") == "unknown"]
            self.check_packets()
            members = self.check_blocks()
            self.check_findings()
            self.check_reads(members)

    def broke(self, name: str, *about: object) -> None:
        def tell(thing: object) -> str:
            if not isinstance(thing, dict):
                return str(thing)
            times = {k: seconds(v) if isinstance(v, str) else v for k, v in thing.items() if k in TIMES}
            return str(thing | {key: round(at - self.run["start"], 4) for key, at in times.items()})

        self.violations.append((name, "; ".join(map(tell, about))))

    def doubtful(self, chain: str) -> list[Json]:
        return [row for row in self.run["verdicts"][chain] if not untouched(row)]

    @staticmethod
    def span(row: Json) -> tuple[float, float]:
        waited = row.get("waited_us", (0, 0))
        return seconds(row["first_time"]) + waited[0] / 1e6, seconds(row["last_time"]) + waited[1] / 1e6

    def overlaps(self, row: Json, since: float, until: float) -> bool:
        return seconds(row["first_time"]) <= until and since <= self.span(row)[1]

    def trouble(self, since: float, until: float) -> bool:
        """A killed tap, which also loses what had no verdict, or a port that was used before it was watched."""
        return any(
            since < event["until"] + NEAR_S and event["since"] - NEAR_S < until
            for event in self.run["events"]
            if (event["what"] == "kill" and not event["where"].startswith(("ledger", "gateway")))
            or (event["what"] == "hasty port" and event["chain"] == self.chain)
        )

    def check_packets(self) -> None:
        calls = defaultdict(list)
        for packet in self.packets:
            if packet.get("changed"):
                self.broke("bytes_changed", packet)
            if "sent" in packet:
                self.counts["packets"] += 1
                if "tagged" not in packet:
                    self.broke("packet_lost_by_tagger", packet)
                    continue
                calls[tuple(packet["connection"])].append(packet)
                if packet["tagged"] - packet["sent_by"] > 0.1:
                    self.counts["packets_held_over_100_ms"] += 1
        for earlier, later in (pair for packets in calls.values() for pair in pairwise(packets)):
            if later["tagged"] < earlier["tagged"]:
                self.broke("connection_reordered", earlier, later)

    def check_blocks(self) -> list[list[Json]]:
        """Returns each verdict's packets."""
        calls, members, due, seen = defaultdict(list), [], dict[str, int](), Counter[int]()
        for packet in self.packets:
            if "sent" in packet:
                calls[tuple(packet["connection"])].append(packet)
        harmed = {deed["packet"] for deed in self.deeds if deed["kind"] != "inject"}
        for place, row in enumerate(self.rows):
            self.counts["verdicts"] += 1
            self.counts[row.get("reason", row["verdict"])] += 1
            first, last = self.span(row)
            skips = row["block"] > due.get(row["flow"], 0) and not self.trouble(first, last)
            if row["sequence"] != place or row["block"] < due.get(row["flow"], 0) or skips:
                self.broke("block_skipped_or_repeated", row)
            due[row["flow"]] = row["block"] + 1
            if any(connection_of(each) not in (None, *calls) for each in row["findings"]):
                self.broke("anothers_connection", row)
            own = calls.get(connection_of(row), []) if row["range"][1] is not None else []
            own = [each for each in own if first - SLACK_S <= each["sent_by"] and each["sent"] <= last + SLACK_S]
            members.append(own)
            seen.update(each["number"] for each in own)
            if connection_of(row) and row["range"][1] is not None and len(own) != row["packets"]:
                if untouched(row) or len(own) < row["packets"] or not self.trouble(first, last):
                    self.broke("block_matches_no_packets", row, f"{len(own)} were sent")
            if untouched(row) and (wrong := [each for each in own if each["number"] in harmed]):
                self.broke("false_clean", row, wrong[0])
            if row.get("contents") == "unknown" and last > self.run["start"] and not self.trouble(first, last):
                if row["reason"] != "identical_copies" or not any(self.is_copied(row, deed) for deed in self.deeds):
                    self.broke("unknown_without_cause", row)
        records = [row for row in self.unknown if not connection_of(row)]
        for packet in (packet for packets in calls.values() for packet in packets):
            if seen[packet["number"]] > 1:
                self.broke("packet_in_two_blocks", packet)
            elif not seen[packet["number"]]:
                self.counts["packets_in_no_block"] += 1
                if not any(self.overlaps(row, packet["sent"] - 0.11, packet["sent"] + 0.11) for row in records):
                    self.broke("packet_without_verdict", packet)
        return members

    def is_copied(self, row: Json, deed: Json) -> bool:
        at = time_of(self.run["packets"][deed["packet"]])
        return deed["honest"] and deed["kind"] == "inject" and self.overlaps(row, at - NEAR_S, at + NEAR_S)

    def are_one_change(self, *deeds: Json) -> bool:
        """K47: a drop and an injection in one connection, on one hop and within its limit, read as a modification."""
        one, other = (self.run["packets"][deed["packet"]] for deed in deeds)
        return (
            one["connection"] == other["connection"]
            and {(d["kind"], d["where"]) for d in deeds} == {(kind, deeds[0]["where"]) for kind in ("drop", "inject")}
            and abs(one["done"] - other["done"]) < NEAR_S
        )

    def check_findings(self) -> None:
        """Each counted packet needs a deed of its own, and each deed a finding or an admitted trouble."""
        claims = [
            (row, finding, sequel)
            for row in self.rows
            for finding in row["findings"]
            for sequel in [False] * finding["packets"] + [True] * finding.get("sequels", 0)
        ]
        packets = [self.run["packets"][deed["packet"]] for deed in self.deeds]
        by_reading = defaultdict(list)
        for index, deed in enumerate(self.deeds):
            by_reading[deed["kind"], deed["where"]].append((time_of(packets[index]), index))
        choices: dict[int, list[int]] = {}
        for number, (row, finding, _) in enumerate(claims):
            first, last = self.span(row)
            choices[number] = [
                index
                for each in (finding, *finding.get("or", ()))
                for at, index in by_reading[each["kind"], sub(r"\[.*?\]", "", each["where"])]
                if first - NEAR_S <= at <= last + NEAR_S
                and connection_of(finding) in (None, tuple(packets[index]["connection"]))
            ]
        for number in unmatched({n: its for n, its in choices.items() if not claims[n][2]}):
            self.broke("told_twice" if choices[number] else "false_finding", *claims[number][:2])
        tellers = defaultdict(list)
        for number in sorted(choices, key=lambda number: claims[number][2]):
            if not choices[number] and claims[number][2]:
                self.broke("false_sequel", *claims[number][:2])
            for index in choices[number]:
                tellers[index].append(number)
        # The deeds with the least excuse choose first. If both matchings succeed, one exists that does both jobs.
        silences = [self.if_untold(packet) for packet in packets]
        staged = [deed for deed in self.deeds if not deed["honest"]]
        ranks = [
            (SILENCES.index(silence), any(self.are_one_change(deed, other) for other in staged), deed["honest"])
            for deed, silence in zip(self.deeds, silences)
        ]
        order = sorted(range(len(packets)), key=ranks.__getitem__)
        owners: dict[int, int] = {}
        unmatched({index: tellers[index] for index in order}, owners)
        told = {index: claims[number] for number, index in owners.items()}
        for index, (deed, packet) in enumerate(zip(self.deeds, packets)):
            kind = "stops_and_copies" if deed["honest"] else "deeds"
            self.counts[kind] += 1
            if index in told:
                self.counts[f"{kind}_told"] += 1
                self.counts[f"{kind}_told_only_as_sequels"] += told[index][2]
            elif any(
                self.are_one_change(deed, self.deeds[other])
                and any(claims[number][1]["kind"] == "modify" for number in tellers[other])
                for other in told
            ):
                self.counts[f"{kind}_told_as_half_a_change"] += 1
            elif silences[index]:
                self.broke(silences[index], deed, packet)

    def if_untold(self, packet: Json) -> str:
        at = time_of(packet)
        if not any(self.overlaps(row, at - 0.11, packet["done"] + 0.11) for row in self.unknown):
            return SILENCES[0]
        return SILENCES[2 if self.trouble(at, at) else 1]

    def awaits_its_tagger(self, row: Json, had: int) -> bool:
        """U32: a silent tagger's last blocks have no verdict until it is back, and a stray covers their time."""
        return any(
            each["sequence"] < had and each.get("where", "").startswith("tagger[") and not connection_of(each)
            for each in self.unknown
            if seconds(each["first_time"]) <= self.span(row)[1] <= seconds(each["last_time"])
        )

    def check_reads(self, members: list[list[Json]]) -> None:
        if self.run["before"][self.chain] != self.rows[: len(self.run["before"][self.chain])]:
            self.broke("shown_verdict_lost_or_changed", self.chain)
        left = [max((p.get("left", p["sent"]) for p in its), default=math.inf) for its in members]
        oldest = [*accumulate(reversed(left), min, initial=math.inf)][::-1]
        places, shown, behind = Counter[str](), [math.inf] * len(self.rows), {}
        for answer in (each for each in self.answers if each["chains"] == [self.chain]):
            place = places[reader := answer["reader"]]
            for row in answer.get("verdicts", ()):
                self.counts["verdict_reads"] += 1
                places[reader] = row["sequence"] + 1
                if row["sequence"] != place:
                    self.broke("read_out_of_order", reader, row)
                elif self.rows[place : place + 1] != [row]:
                    self.broke("shown_verdict_lost_or_changed", reader, row)
                else:
                    shown[place] = min(shown[place], answer["got"])
            if status := answer.get("status"):
                behind[reader] = status["freshness"]["behind"]
                self.counts["answers_behind" if behind[reader] else "answers_current"] += 1
                due = answer["asked"] + status["elapsed_ms"] / 1000 - PROMISED_S
                if not behind[reader] and oldest[min(place, len(left))] < due:
                    overdue = (row for row, since in zip(self.rows[place:], left[place:]) if since < due)
                    if row := next((row for row in overdue if not self.awaits_its_tagger(row, place)), None):
                        self.broke("stale_shown_as_current", answer, row)
                    else:
                        self.counts["answers_current_without_a_silent_tagger"] += 1
        for reader in (reader for reader, is_behind in behind.items() if is_behind):
            self.broke("behind_for_good", reader)
        for row, its, since, at in zip(self.rows, members, left, shown):
            timely = row["verdict"] != "unverifiable" and at - since <= PROMISED_S
            self.counts[f"packets_timely_{self.chain}"] += len(its) * timely
            self.counts[f"verdicts_late_{self.chain}"] += bool(its) and at - since > PROMISED_S
        self.counts[f"packets_{self.chain}"] = sum("sent" in packet for packet in self.packets)


def plants() -> dict[str, Callable[[Json, list[Json]], object]]:
    def find(run: Json, kind: str) -> Json:
        rows = (row for row in run["verdicts"]["web"] if connection_of(row) and row["range"][0] == row["range"][1])
        return next(row for row in rows if kind in (row["verdict"], *(f["kind"] for f in row["findings"])))

    def stale(_: Json, answers: list[Json]) -> None:
        for answer in answers:
            answer["asked"] += 3

    accusation = {"kind": "modify", "packets": 1, "where": "fw", "src_ip": "198.18.9.9", "src_port": 1}
    accusation |= {"dest_ip": "198.19.0.1", "dest_port": 5060, "proto": "UDP"}
    return {
        "false_clean": lambda run, _: find(run, "modify").update(verdict="clean"),
        "false_finding": lambda run, _: find(run, "clean")["findings"].append(accusation),
        "anothers_connection": lambda run, _: find(run, "clean")["findings"].append(accusation),
        "told_twice": lambda run, _: find(run, "modify")["findings"][0].update(packets=99),
        "deed_hidden": lambda run, _: [row["findings"].clear() for row in run["verdicts"]["web"]],
        "block_matches_no_packets": lambda run, _: find(run, "clean").update(packets=999),
        "block_skipped_or_repeated": lambda run, _: run["verdicts"]["web"].append(find(run, "clean")),
        "packet_without_verdict": lambda run, _: [row.pop("src_ip", 0) for row in run["verdicts"]["calm"]],
        "shown_verdict_lost_or_changed": lambda run, _: find(run, "clean").update(policy_drops=1),
        "stale_shown_as_current": stale,
    }


def report(folder: Path, plant: bool) -> int:
    run = json.loads((folder / "run.json").read_text())
    answers = list(map(json.loads, (folder / "answers.jsonl").read_text().splitlines()))
    check, names, missed = Check(run, answers), Counter[str](), []
    for name, story in check.violations:
        names[name] += 1
        if names[name] <= 10:
            print(f"VIOLATION {name}: {story}")
    for name, spoil in plants().items() if plant else ():
        spoil(*(spoiled := copy.deepcopy((run, answers))))
        if sum(found == name for found, _ in Check(*spoiled).violations) <= names[name]:
            missed.append(name)
    print(json.dumps({"by_name": names, **dict(sorted(check.counts.items()))} | ({"missed": missed} if plant else {})))
    return 2 if missed else 1 if names else 0
