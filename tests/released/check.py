"""Opens what each release stored (see record.py) with the programs in the folder given as the argument."""

import re
import select
import shutil
import socket
import subprocess
import sys
import tempfile
import tomllib
import unittest
from pathlib import Path
from typing import Any, Iterator
from unittest.mock import ANY

from deployment import HOST, Deployment, objects, wait_for

PROGRAMS = Path(sys.argv.pop(1))
ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))
UNORDERED = {"incidents": "id", "flows": "flow"}


def as_then(now: Any, then: Any) -> Any:
    """`now` without the fields that have been added since."""
    if isinstance(now, dict) and isinstance(then, dict):
        return {name: as_then(value, then[name]) for name, value in now.items() if name in then}
    if isinstance(now, list) and isinstance(then, list) and len(now) == len(then):
        return [as_then(*pair) for pair in zip(now, then)]
    return now


class Released(unittest.TestCase):
    def releases(self, holding: str = "answers.json") -> Iterator[tuple[Deployment, Any]]:
        found = 0
        for archive in ARCHIVES:
            with tempfile.TemporaryDirectory() as folder:
                subprocess.run(["tar", "--no-same-owner", "-xf", archive, "-C", folder], check=True)
                answers = objects(Path(folder, "answers.json").read_text())[0]
                if Path(folder, holding).exists():
                    found += 1
                    yield Deployment(PROGRAMS, Path(folder)), answers
        self.assertTrue(found)

    def expect_stored(self, cluster: Deployment, answers: Any, restored: bool = False) -> None:
        """A list may have grown, since the restart ends the taggers' logs."""
        chains = tomllib.loads(re.sub(r"own_lanes = \d+", "", answers["chains"]))  # It never had an effect.
        self.assertEqual(as_then(tomllib.loads(cluster.run("chain", "list", "--toml")), chains), chains)
        for words, then in answers["reads"]:
            now = objects(cluster.run(*words, "--json"))
            self.assertTrue(0 < len(then) <= len(now), f"{words}: {len(now)} of {len(then)}")
            if key := UNORDERED.get(words[0]):
                by_key = {item[key]: item for item in now}
                then = [item for item in then if item["type"] != "coverage_lost"]  # Those may grow.
                now = [by_key.get(item[key]) for item in then]
            for new, old in zip(now, then):
                if "findings" in old:
                    old.pop("summary", None)  # It is not stored, but worded from them.
                if restored and words[0] == "incidents" and old["type"] != "settings_changed":
                    # Nor are these. They are given only under the present settings, and a restore makes new ones.
                    for name in "settings_version", "taps":
                        old.pop(name, None)
                        self.assertNotIn(name, new)
                if words[0] == "hours" and "watched" not in old["total"]:  # V506: it was only of counted packets.
                    self.assertIsNone(new["total"]["coverage"])
                    old = old | {"total": dict(old["total"])}
                    old["total"]["packet_coverage"] = old["total"].pop("coverage")
                self.assertEqual(as_then(new, old), old, words)

    def expect_trust(self, cluster: Deployment, answers: Any) -> None:
        for words, then in answers.get("trust", []):
            for destination in then[0].get("destinations", []):
                destination.pop("error", None)  # Of the last try.
            self.assertEqual(as_then(objects(cluster.run(*words, "--json")), then), then, words)
        if "trust" in answers:
            self.assertIn("token", cluster.attempt("chains", "--token-file", "ended.token").stderr)

    def expect_new_verdicts(self, cluster: Deployment) -> None:
        def verdicts() -> list[Any]:
            token = "chainwitness-data/tenants/globex.token"
            return objects(cluster.run("observe", "--all", "--json", "--token-file", token))

        def judged_more() -> bool:
            cluster.send(101, 2)
            return any(verdict["verdict"] == "clean" for verdict in verdicts()[before:])

        before = len(verdicts())
        wait_for("a new clean verdict", judged_more)
        after = verdicts()
        self.assertEqual(after[0]["sequence"], 0 if after[0].get("reason") != "verdicts_lost" else ANY)
        for earlier, verdict in zip(after, after[1:]):
            if verdict.get("reason") == "verdicts_lost":
                self.assertGreater(verdict["sequence"], earlier["sequence"])
            else:
                self.assertEqual(verdict["sequence"], earlier["sequence"] + 1)
        self.assertNotIn("tampered", {verdict["verdict"] for verdict in after})

    def test_a_tagged_capture_gets_the_same_verdicts(self) -> None:
        for cluster, answers in self.releases():
            words, then = answers["verify"]
            self.assertEqual(as_then(objects(cluster.run(*words)), then), then)

    def test_a_cluster_opens_whole_carries_on_and_opens_again(self) -> None:
        for cluster, answers in self.releases():
            # The upgrade step for a cluster that has lost its authority's key, as the archives have.
            cluster.run("init", "cluster.toml", "--new-authority")
            for _ in range(2):
                with cluster.running():
                    cluster.wait_current("web")
                    self.expect_stored(cluster, answers)
                    self.expect_trust(cluster, answers)
                    self.expect_new_verdicts(cluster)

    def expect_restored(self, holding: str, *sources: str) -> None:
        for cluster, answers in self.releases(holding):
            for state in cluster.folder.glob("chainwitness-data/state/ledger-*"):
                shutil.move(state, cluster.folder)
            cluster.run("restore", *sources, "--settings", "cluster.toml")
            with cluster.running():
                cluster.wait_current("web")
                self.expect_stored(cluster, answers, restored=True)
                self.expect_new_verdicts(cluster)
                self.assertEqual(cluster.run("signer").strip(), answers["export"][0][-1])

    def test_a_backup_restores_whole_and_its_signer_stays(self) -> None:
        self.expect_restored("backup.cwb", "backup.cwb")

    def test_an_incremental_backup_restores_whole(self) -> None:
        self.expect_restored("increment.cwb", "increment.cwb", "base.cwb")

    def test_stores_restore_whole_beside_an_older_backup(self) -> None:
        self.expect_restored("base.cwb", "base.cwb", "ledger-1/store", "ledger-2/store")

    def test_exports_and_reports_are_still_valid(self) -> None:
        for kind in "export", "report":
            for cluster, answers in self.releases(f"{kind}.jsonl"):
                words, then = answers[kind]
                now = cluster.attempt(*words)
                self.assertEqual(now.stdout.splitlines()[0], then.splitlines()[0])
                self.assertEqual(now.returncode, 3 if "INCOMPLETE" in now.stdout else 0)

    def test_taps_forward_from_their_caches_with_no_cluster(self) -> None:
        for cluster, _ in self.releases():
            cluster.run("init", "cluster.toml", "--new-authority")
            with cluster.running("tagger", "exit"), socket.socket(type=socket.SOCK_DGRAM) as egress:
                egress.bind((HOST, 9907))
                wait_for("a packet", lambda: cluster.send(101, 1) or select.select([egress], [], [], 0)[0])


if __name__ == "__main__":
    unittest.main()
