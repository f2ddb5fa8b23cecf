"""Uses observe, incidents and flows as a tenant would."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from cluster import CONNECTION, DATA, ODD_NAME, PATIENCE_S, PROGRAM, TOKEN, URLS, paused, tampered, wait_for

ENVIRONMENT = os.environ | {"CHAINWITNESS_GATEWAY": ",".join(URLS), "CHAINWITNESS_TOKEN": TOKEN}


def run(*arguments: str) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(
        [PROGRAM, *arguments], env=ENVIRONMENT, capture_output=True, text=True, timeout=PATIENCE_S
    )


def objects(text: str) -> list[Any]:
    """Leaves out a last line that is still being written."""
    return [json.loads(line) for line in text.split("\n")[:-1]]


class Commands(unittest.TestCase):
    def test_json_is_one_verdict_a_line_and_freshness_goes_to_stderr(self) -> None:
        tampered("calls", "drop")
        everything = run("observe", "calls", "--all", "--json")
        sequences = [verdict["sequence"] for verdict in objects(everything.stdout)]
        self.assertEqual(sequences, list(range(max(len(sequences), 3))))
        self.assertRegex(everything.stderr, "^(current|BEHIND): ")
        last = objects(run("observe", "calls", "--last", "2", "--json").stdout)
        self.assertEqual([verdict["sequence"] - last[0]["sequence"] for verdict in last], [0, 1])
        self.assertGreaterEqual(last[1]["sequence"], sequences[-1])

    def test_chains_gives_the_id_that_picks_a_chain(self) -> None:
        ids = {chain["name"]: str(chain["id"]) for chain in objects(run("chains", "--json").stdout)}
        self.assertRegex(run("chains").stdout, rf"(?m)^{ids['dns']} .* dns +in use")
        self.assertEqual(run("observe", "dns", "--chain-id", ids["dns"]).returncode, 0)
        self.assertIn("no chain named 'dns' with", run("observe", "dns", "--chain-id", ids["calls"]).stderr)

    def test_a_monthly_report_is_checked_offline(self) -> None:
        verdict, _ = tampered("dns", "modify")
        with tempfile.TemporaryDirectory() as folder:
            file = Path(folder, "report")
            made = run("report", "dns", "--month", verdict["last_time"][:7], "--out", str(file))
            self.assertRegex(made.stdout, r"incidents: \d+ tampering, critical")
            check = ["check-export", str(file), "--signer", run("signer").stdout.strip()]
            self.assertRegex(run(*check).stdout, "(?s)^VALID.* intact.*not over.*INCOMPLETE")
            file.write_text(file.read_text().replace('"critical"', '"info"'))
            self.assertEqual(run(*check).returncode, 1)

    def test_filters_find_the_tampering(self) -> None:
        _, finding = tampered("dns", "modify")
        for flags in (["--verdict", "tampered"], ["--since", "1h", "--port", str(finding["src_port"])]):
            self.assertIn("modify 1 at ids>dpi", run("observe", "dns", *flags).stdout)
        self.assertIn("no verdicts match", run("observe", "dns", "--until", "1h").stderr)

    def test_a_pooled_connection_is_looked_up(self) -> None:
        _, finding = tampered("dns", "reroute")
        flags = [f"--{name.replace('_', '-')}={finding[name]}" for name in CONNECTION]
        result = run("observe", "dns", "--last", "1", *flags)
        self.assertIn("reroute 1 at ids", result.stdout)
        self.assertIn("no flow of its own", result.stderr)

    def test_incidents_and_flows(self) -> None:
        tampered("calls", "drop")
        line = run("incidents", "--type", "drop", "--chain", "calls").stdout
        self.assertRegex(line, "calls drop: 1 packet dropped between firewall and ids")
        run("acknowledge", line.split()[-1].rstrip("]"), "a\nnote")
        self.assertIn('acknowledged at 1 packet: "a\\nnote"]', run("incidents", "--type", "drop").stdout)
        self.assertEqual(run("incidents", "--type", "drop", "--chain", "calls", "--unacknowledged").stdout, "")
        self.assertIn("pool", [flow["type"] for flow in objects(run("flows", "calls", "--json").stdout)])
        self.assertEqual(run("flows", ODD_NAME).returncode, 0)

    def test_n2962_an_acknowledgement_covers_only_what_was_seen(self) -> None:
        def unacknowledged() -> list[str]:
            found = run("incidents", "--type", "tampering", "--unacknowledged", "--json").stdout
            return [incident["id"] for incident in objects(found)]

        first = wait_for("tampering", unacknowledged)[0]
        run("acknowledge", first, "--seen-severity=warning", "--seen-packets=1")
        self.assertIn(first, unacknowledged())

    def test_a_killed_follower_of_incidents_resumes_from_its_cursor_file(self) -> None:
        tampered("calls", "drop")
        with tempfile.TemporaryDirectory() as folder:
            out, place = Path(folder, "out"), Path(folder, "place")
            feed = ["incidents", "--all", "--json", "--type=settings_changed"]
            words = [*feed, f"--cursor-file={place}"]
            everything = run(*feed).stdout
            self.assertTrue(everything)
            with out.open("w") as stdout:
                follower = subprocess.Popen([PROGRAM, *words, "--follow"], env=ENVIRONMENT, stdout=stdout)
            try:
                wait_for("a saved place", place.exists)
                wait_for("the end", lambda: not run(*feed, "--cursor", place.read_text().strip()).stdout)
            finally:
                follower.kill()
                follower.wait()
            self.assertEqual(out.read_text() + run(*words).stdout, everything)
            again = run(*words)
            self.assertEqual(again.stdout, "")
            self.assertIn("no incidents match", again.stderr)

    def test_an_operator_removes_what_a_file_added(self) -> None:
        def operate(*words: str) -> str:
            result = run(*words, f"--token-file={DATA / 'operator.token'}")
            return result.stdout + result.stderr

        spec = json.loads(operate("chain", "list", "--json"))["chains"][0]["spec"]
        path = f'tagger = "{spec["tagger"]}", exit = "{spec["exit"]}", egress = "127.0.0.1:9"'
        chains = ",".join(f'{{tenant = "bulk", name = "c{i}", vni = {9000 + i}, {path}}}' for i in range(2))
        with tempfile.NamedTemporaryFile("w") as file:
            print(f'tenant = [{{name = "bulk"}}]\nchain = [{chains}]', file=file, flush=True)
            self.assertIn("2 added", operate("chain", "apply", file.name))
            self.assertIn("still has chains", operate("tenant", "remove", "--file", file.name))
            self.assertIn("chains: 2 removed, 0 not", operate("chain", "remove", "--file", file.name))
            self.assertIn("chains: 0 removed, 2 not", operate("chain", "remove", "--file", file.name))
            self.assertIn("tenants: 1 removed, 0 not", operate("tenant", "remove", "--file", file.name))
        self.assertIn("CHAIN or --file is required", operate("chain", "remove"))

    def test_mistakes_are_named(self) -> None:
        for arguments, words in [
            ("nowhere", "no chain named 'nowhere'"),
            ("", "name one of the 3 chains"),
            ("dns --follow --since noon", "'noon' is neither"),
        ]:
            result = run("observe", *arguments.split())
            self.assertEqual(result.returncode, 2)
            self.assertIn(words, result.stderr)

    def test_a_follower_says_when_it_hears_nothing_and_resumes_on_another_gateway(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            out, err = Path(folder, "out"), Path(folder, "err")
            with out.open("w") as stdout, err.open("w") as stderr:
                follower = subprocess.Popen(
                    [PROGRAM, "observe", "calls", "--follow", "--all", "--json"],
                    env=ENVIRONMENT,
                    stdout=stdout,
                    stderr=stderr,
                )

            def says(word: str) -> bool:
                return err.read_text().strip().split("\n")[-1].startswith(word)

            try:
                wait_for("a current follower", lambda: says("current") and out.read_text())
                with paused(0):
                    with paused(1):
                        wait_for("the follower say behind", lambda: says("BEHIND"))
                        before = len(objects(out.read_text()))
                    wait_for(
                        "more verdicts", lambda: says("current") and len(objects(out.read_text())) > before
                    )
            finally:
                follower.terminate()
                follower.wait()
            sequences = [verdict["sequence"] for verdict in objects(out.read_text())]
            self.assertEqual(sequences, list(range(len(sequences))))


if __name__ == "__main__":
    unittest.main()
