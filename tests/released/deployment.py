"""A small cluster in a folder, driven only through the programs, so that any release can run it."""

import contextlib
import fcntl
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, Callable, Iterator

# A ledger node's address is its identity, so a stored cluster runs only here.
HOST = "127.83.0.1"
PATIENCE_S = 120


def objects(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def wait_for(what: str, look: Callable[[], Any]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not look():
        if time.monotonic() > deadline:
            raise AssertionError(f"never saw {what}")
        time.sleep(0.2)


def ports_are_free() -> bool:
    return not subprocess.run(["ss", "-Hlntu", "src", HOST], check=True, stdout=subprocess.PIPE).stdout


class Deployment:
    def __init__(self, programs: Path, folder: Path) -> None:
        self.programs = programs.resolve()
        self.folder = folder
        self.environment = {name: value for name, value in os.environ.items() if "CHAINWITNESS" not in name}

    def attempt(self, *words: str, program: str = "chainwitness") -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            [self.programs / program, *words],
            cwd=self.folder,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )

    def run(self, *words: str, program: str = "chainwitness") -> str:
        result = self.attempt(*words, program=program)
        if result.returncode != 0:
            raise AssertionError(f"{words} exited {result.returncode}: {result.stderr}")
        return result.stdout

    def wait_current(self, chain: str) -> None:
        wait_for(f"{chain} current", lambda: "current: " in self.attempt("observe", chain).stderr)

    def send(self, vni: int, seconds: int) -> None:
        flags = f"--tagger {HOST}:9000 --vni {vni} --rate 400 --seconds {seconds}"
        self.run("send", *flags.split(), program="chainwitness-lab")

    @contextlib.contextmanager
    def running(self, *nodes: str) -> Iterator[None]:
        """By default the whole cluster. Ends in a crash of every node, which leaves the most to recover."""
        commands = [["run", node, "--settings"] for node in nodes] or [["up"]]
        with Path(tempfile.gettempdir(), f"chainwitness-{HOST}-{os.getuid()}.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            with contextlib.ExitStack() as started:
                for words in commands:
                    process = subprocess.Popen(
                        [self.programs / "chainwitness", *words, "cluster.toml"],
                        cwd=self.folder,
                        env=self.environment,
                        stdout=subprocess.PIPE,
                    )
                    started.enter_context(process)
                    started.callback(process.kill)
                if not nodes:
                    wait_for("a cluster", lambda: process.poll() or self.attempt("status").returncode == 0)
                    assert process.poll() is None, "the cluster did not start"
                yield
            wait_for("the nodes, which die with `up`, to free their ports", ports_are_free)
