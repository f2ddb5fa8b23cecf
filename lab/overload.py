#!/usr/bin/env python3
"""Runs `bench cluster` while overloading some of its nodes, and exits as it does.

Offering too many packets mostly overloads the lab, whose own losses excuse almost any verdict. This overloads
the product alone. For example:

    lab/overload.py pause 's1-(tagger|firewall|ids|dpi|exit)' --rate 200000 --servers 1 --tamper 0.002
    lab/overload.py starve s1-ids --rate 400000 --servers 1
"""

import argparse
import contextlib
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

LEAD_IN_SECONDS = 2.5
OVERLOAD_SECONDS = 5
PAUSES = (0.06, 0.15, 0.4, 0.9, 1.6)


def of_threads(pid: int, name: str) -> dict[int, str]:
    """One file of each of a process's threads."""
    found = {}
    for path in Path(f"/proc/{pid}/task").glob(f"*/{name}"):
        with contextlib.suppress(OSError):
            found[int(path.parent.name)] = path.read_text().strip()
    return found


def nodes_of(bench: int, pattern: str) -> list[int]:
    children = [int(pid) for pids in of_threads(bench, "children").values() for pid in pids.split()]
    return [pid for pid in children if re.search(pattern, Path(f"/proc/{pid}/cmdline").read_text())]


def pause(nodes: list[int]) -> None:
    end = time.monotonic() + OVERLOAD_SECONDS
    while time.monotonic() < end:
        node = random.choice(nodes)
        os.kill(node, signal.SIGSTOP)
        try:
            time.sleep(random.choice(PAUSES))
        finally:
            os.kill(node, signal.SIGCONT)
        time.sleep(random.uniform(0, 0.4))


def starve(nodes: list[int]) -> None:
    """Gives the nodes' data threads one core, which they share with a busy loop."""
    core = {max(os.sched_getaffinity(0))}
    for node in nodes:
        for thread, name in of_threads(node, "comm").items():
            if name == "cw-data":
                os.sched_setaffinity(thread, core)
    os.sched_setaffinity(0, core)
    end = time.monotonic() + OVERLOAD_SECONDS
    while time.monotonic() < end:
        pass


def main() -> int:
    ways = {"pause": pause, "starve": starve}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--lab", default="build/chainwitness-lab")
    parser.add_argument("way", choices=ways)
    parser.add_argument("nodes", help="a regular expression for their names")
    parser.add_argument("flags", nargs=argparse.REMAINDER, help="for `bench cluster`")
    options = parser.parse_args()

    with subprocess.Popen([options.lab, "bench", "cluster", "--seconds", "7", *options.flags]) as bench:
        while "station" not in of_threads(bench.pid, "comm").values():
            if bench.poll() is not None:
                return bench.returncode
            time.sleep(0.05)
        nodes = nodes_of(bench.pid, options.nodes)
        if not nodes:
            bench.terminate()
            parser.error(f"no node matches {options.nodes}")
        time.sleep(LEAD_IN_SECONDS)
        ways[options.way](nodes)
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
