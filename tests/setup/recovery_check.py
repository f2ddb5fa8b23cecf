"""Loses ledgers' disks in a running cluster, and recovers as the manual says. Takes the build folder."""

import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Any, Callable

PROGRAM = Path(sys.argv.pop(1)).resolve() / "chainwitness"
PATIENCE_S = 90
LEDGERS = [f"ledger-{number}" for number in range(1, 6)]
OTHERS = ["tagger-1", "exit-1", "verifier-1", "gateway-1"]


def wait_for(what: str, look: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline, f"never saw {what}"
        time.sleep(0.2)
    return found


def free_ports(count: int) -> list[int]:
    """Each is the first of three."""
    found: list[int] = []
    for port in range(20000 + os.getpid() % 100 * 90, 32000, 3):
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) != 0:
                found.append(port)
        if len(found) == count:
            break
    return found


def packet(serial: int) -> bytes:
    ip = struct.pack("!BBHIBBH4B4B", 0x45, 0, 36, 0, 64, 17, 0, 198, 18, 0, 1, 198, 19, 0, 1)
    ip = ip[:10] + struct.pack("!H", ~(sum(struct.unpack("!10H", ip)) % 0xFFFF) & 0xFFFF) + ip[12:]
    ethernet = bytes.fromhex("020000000001 020000000002 0800")
    udp = struct.pack("!4HQ", 1024, 53, 16, 0, serial)
    return struct.pack("!II", 8 << 24, 100 << 8) + ethernet + ip + udp


class Recovery(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.data = self.folder / "data"
        self.environment = {"CHAINWITNESS_DATA": str(self.data)}
        self.ports = dict(zip(LEDGERS + OTHERS + ["egress"], free_ports(10)))
        nodes = (
            f'[[node]]\nname = "{name}"\nrole = "{name[:-2]}"\n'
            f'host = "127.0.0.1"\nport = {self.ports[name]}\n'
            for name in LEDGERS + OTHERS
        )
        self.data.mkdir()
        (self.data / "chainwitness.toml").write_text('data_dir = "."\ngroups = 2\n' + "".join(nodes))
        self.run_ok("init", self.data / "chainwitness.toml")
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.addCleanup(lambda: self.kill(*self.nodes))
        self.start(*LEDGERS, *OTHERS)
        self.wait_healthy()
        self.run_ok("tenant", "add", "acme")
        self.add_chain("web", 100)
        stop = threading.Event()
        self.addCleanup(stop.set)
        threading.Thread(target=self.send, args=(stop,)).start()
        self.wait_verdicts()

    def send(self, stop: threading.Event) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as out:
            serial = 0
            while not stop.wait(0.003):
                out.sendto(packet(serial := serial + 1), ("127.0.0.1", self.ports["tagger-1"]))

    def attempt(self, *words: Any) -> "subprocess.CompletedProcess[str]":
        command = [str(PROGRAM), *map(str, words)]
        return subprocess.run(
            command, env=self.environment, capture_output=True, text=True, timeout=PATIENCE_S
        )

    def run_ok(self, *words: Any) -> str:
        result = self.attempt(*words)
        self.assertEqual(result.returncode, 0, result.stderr + result.stdout)
        return result.stdout

    def objects(self, *words: Any) -> list[Any]:
        return [json.loads(line) for line in self.attempt(*words, "--json").stdout.splitlines()]

    def start(self, *names: str) -> None:
        for name in names:
            command = [str(PROGRAM), "run", name, "--parent", str(os.getpid())]
            self.nodes[name] = subprocess.Popen(command, env=self.environment, stdout=subprocess.DEVNULL)

    def kill(self, *names: str) -> None:
        for name in names:
            self.nodes[name].kill()
        for name in names:
            self.nodes.pop(name).wait()

    def erase(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.data / "state" / name)

    def change_over(self, *names: str) -> None:
        self.kill(*(name for name in names if name in self.nodes))
        self.start(*names)

    def add_chain(self, name: str, vni: int) -> int:
        taps = ["--tagger", "tagger-1", "--exit", "exit-1", "--egress", f"127.0.0.1:{self.ports['egress']}"]
        self.run_ok("chain", "add", name, "--tenant", "acme", "--vni", vni, *taps)
        return int(max(chain["id"] for chain in self.objects("chains")))

    def wait_healthy(self) -> None:
        wait_for("health", lambda: self.attempt("status", "--check").returncode == 0)

    def wait_verdicts(self) -> list[Any]:
        """Waits for blocks that begin after now, and returns all the verdicts."""
        now = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))

        def look() -> list[Any]:
            verdicts = self.objects("observe", "web", "--all")
            return verdicts if any(v["packets"] > 0 and v["first_time"] > now for v in verdicts) else []

        return list(wait_for("new verdicts", look))

    def check_resumed(self, kept: list[Any], shown: list[Any]) -> list[Any]:
        """`kept` were saved before the copy was made, and a reader saw `shown` before the loss."""
        verdicts = self.wait_verdicts()
        self.wait_healthy()
        self.assertEqual(verdicts[: len(kept)], kept)
        by_sequence = {verdict["sequence"]: verdict for verdict in shown}
        for verdict in verdicts:
            self.assertEqual(by_sequence.get(verdict["sequence"], verdict), verdict)
            self.assertNotEqual(verdict["verdict"], "tampered")

        lost = [verdict for verdict in shown if verdict not in verdicts and verdict["packets"] > 0]
        self.assertTrue(lost)
        resumed = self.objects("observe", "web", "--cursor", shown[-1]["cursor"])
        self.assertEqual(resumed[0]["reason"], "verdicts_lost")
        for verdict in lost:
            self.assertTrue(resumed[0]["first_time"] <= verdict["last_time"] <= resumed[0]["last_time"])
        self.assertFalse({v["flow"] for v in resumed if v["packets"] > 0} & {v["flow"] for v in shown})
        incidents = self.objects("incidents", "--all")
        self.assertIn("verdicts_lost", [incident.get("reason") for incident in incidents])
        return verdicts

    def test_backups_of_what_is_new_restore_only_with_their_bases(self) -> None:
        whole, second, third = (self.folder / name for name in ("whole", "second", "third"))
        self.run_ok("backup", whole)
        self.run_ok("backup", second, "--since", whole)
        kept = self.wait_verdicts()
        self.run_ok("backup", third, "--since", second)
        shown = self.wait_verdicts()
        self.kill(*LEDGERS)
        self.erase(*LEDGERS)
        self.assertIn("has only what was new", self.attempt("restore", whole, third).stderr)
        self.run_ok("restore", second, third, whole)
        self.change_over(*LEDGERS, *OTHERS)
        self.check_resumed(kept, shown)

    def test_a_backup_restores_every_ledger_twice(self) -> None:
        backup, signer = self.folder / "backup", self.run_ok("signer").strip()
        kept = self.wait_verdicts()
        self.run_ok("backup", backup)
        self.assertEqual(backup.stat().st_mode & 0o077, 0)
        self.assertIn("ledger-1 is running", self.attempt("restore", backup).stderr)
        ids = [self.add_chain("later", 200)]
        for _ in range(2):
            tokens = [self.run_ok("tenant", "add", "later"), (self.data / "operator.token").read_text()]
            shown = self.wait_verdicts()
            self.kill(*LEDGERS)
            self.erase(*LEDGERS[1:])
            self.run_ok("restore", backup)
            self.change_over(*LEDGERS, *OTHERS)
            wait_for("the lost chain's name", lambda: "acme/later" in self.attempt("status").stdout)
            self.assertEqual([chain["name"] for chain in self.objects("chains")], ["web"])
            ids.append(self.add_chain("later", 200))
            self.check_resumed(kept, shown)
            for token in tokens:
                (self.folder / "token").write_text(token)
                self.assertIn("unknown", self.attempt("chains", "--token-file", self.folder / "token").stderr)
        self.assertEqual(ids, sorted(set(ids)))

        export = self.folder / "export"
        self.run_ok("export", "web", "--out", export)
        checked = self.attempt("check-export", export, "--signer", signer)
        self.assertIn("lost verdicts", checked.stdout)
        self.assertEqual(checked.returncode, 3)
        self.assertEqual(self.attempt("check-export", export, "--signer", "0" * 64).returncode, 1)

        self.kill(*LEDGERS)
        whole = backup.read_bytes()
        flipped = whole[:99] + bytes([whole[99] ^ 1]) + whole[100:]
        for bad, cause in ((whole[:-40], "cut off"), (flipped, "damaged")):
            backup.write_bytes(bad)
            self.assertIn(cause, self.attempt("restore", backup).stderr)

    def put_back_copies(self) -> tuple[list[Any], list[Any]]:
        kept = self.wait_verdicts()
        self.kill(*LEDGERS)
        shutil.copytree(self.data / "state", self.folder / "copy", ignore=shutil.ignore_patterns(*OTHERS))
        self.start(*LEDGERS)
        self.wait_verdicts()
        self.run_ok("chain", "rotate-key", "web")
        shown = self.wait_verdicts()
        self.kill(*LEDGERS)
        self.erase(*LEDGERS)
        shutil.copytree(self.folder / "copy", self.data / "state", dirs_exist_ok=True)
        return kept, shown

    def check_stuck_until_restored_in_place(self, kept: list[Any], shown: list[Any]) -> None:
        wait_for("the advice", lambda: "restore --in-place" in self.attempt("status").stdout)
        self.assertEqual(self.objects("status")[0]["health"], "stuck")
        wait_for("the refusal", lambda: "gone back in time" in self.attempt("observe", "web").stderr)
        self.assertIn("gone back in time", self.attempt("tenant", "add", "later").stderr)
        self.kill(*LEDGERS)
        self.run_ok("restore", "--in-place")
        self.change_over(*LEDGERS, *OTHERS)
        self.check_resumed(kept, shown)

    def test_plain_copies_are_noticed_by_a_gateway(self) -> None:
        kept, shown = self.put_back_copies()
        self.kill("tagger-1", "exit-1", "verifier-1")
        self.start(*LEDGERS)
        self.check_stuck_until_restored_in_place(kept, shown)

    def test_plain_copies_are_noticed_by_a_tap(self) -> None:
        kept, shown = self.put_back_copies()
        self.kill("gateway-1")
        self.erase("gateway-1")
        self.start(*LEDGERS, "gateway-1")
        self.check_stuck_until_restored_in_place(kept, shown)

    def test_stores_restore_all_that_was_shown_though_one_is_old(self) -> None:
        self.kill("ledger-1")
        self.wait_verdicts()
        shown = self.wait_verdicts()
        self.kill(*LEDGERS[1:])
        self.run_ok("restore", "--in-place")
        self.change_over(*LEDGERS, *OTHERS)
        self.assertEqual(self.wait_verdicts()[: len(shown)], shown)

    def test_a_replica_that_is_gone_in_a_power_cut_is_written_off(self) -> None:
        shown = self.wait_verdicts()
        self.kill(*LEDGERS)
        self.erase("ledger-5")
        self.start(*LEDGERS[:4])
        wait_for("the advice", lambda: "write-off" in self.attempt("status").stderr)
        self.run_ok("write-off", "ledger-5")
        self.assertEqual(self.wait_verdicts()[: len(shown)], shown)
        wait_for("the loss", lambda: [status["health"] for status in self.objects("status")] == ["degraded"])

    def test_an_operator_who_has_lost_the_token_gets_back_in(self) -> None:
        self.run_ok("rotate-operator-token", self.folder / "token")
        (self.folder / "token").unlink()
        wait_for("the refusal", lambda: "unknown" in self.attempt("status").stderr)
        self.run_ok("reset-operator-token", self.folder / "token")
        (self.folder / "token").replace(self.data / "operator.token")
        self.wait_healthy()

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_root_restores_its_own_backup_as_the_owner_of_the_folder(self) -> None:
        self.run_ok("backup", self.folder / "backup")
        self.kill(*self.nodes)
        self.folder.chmod(0o755)
        subprocess.run(["chown", "-R", "65534:65534", self.data], check=True)
        self.run_ok("restore", self.folder / "backup")
        self.assertEqual({file.stat().st_uid for file in self.data.rglob("*")}, {65534})

    def test_status_gives_versions_and_is_not_healthy_without_verdicts(self) -> None:
        version = self.run_ok("--version").split()[1]
        self.assertEqual({node["version"] for node in self.objects("status")[0]["nodes"]}, {version})
        self.kill("exit-1")
        wait_for("the hold-up", lambda: "STUCK" in self.attempt("status").stdout)
        self.assertEqual(self.attempt("status", "--check").returncode, 1)


if __name__ == "__main__":
    unittest.main()
