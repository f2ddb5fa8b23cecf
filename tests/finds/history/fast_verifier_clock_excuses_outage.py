"""N3204. Promise 4: a tap's own trouble excuses only what it can explain, also when clocks drift or step.

The chain has one function. Its edge server and the spare are killed at 2 s. At 14 s the server is back, with a wall
clock that is 1 s fast. The function, whose witness never fails, drops packets from 6 to 10 s. With `--control` that
clock is right.
"""

# Open: N3204
# Shows: by timing
import glob
import os
import subprocess

from harness import CONTROL, PROGRAM, Chain, Cluster, main, untold


def start_fast(cluster, node):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    clock = {
        "LD_PRELOAD": f"{library}:libc.so.6:libstdc++.so.6",  # libfaketime hangs at start with jemalloc.
        "FAKETIME": "+0" if CONTROL else "+1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    cluster.processes[node] = subprocess.Popen(
        [PROGRAM, "run", node, "--settings", cluster.file],
        env=os.environ | clock,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def job():
    web = Chain(stages={"tagger": [1], "fw": [1], "exit": [1]})
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        steps = [
            (2, lambda: cluster.kill("verifier-1", "tagger-1", "exit-1", "spare")),
            (14, lambda: cluster.start("tagger-1", "exit-1")),
            (14, lambda: start_fast(cluster, "verifier-1")),
        ]
        start = web.traffic(40, 22, lambda at, n: 6 <= at < 10 and n % 8 == 0 and ("drop", "fw"), steps)
        return untold(web, cluster.verdicts(web), start)


main(job)
