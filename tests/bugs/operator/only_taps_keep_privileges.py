"""The package starts every node with the capabilities that taps need. All others must give them up, in each thread."""

# Fixed: G19

import pathlib
import re

from fleet import main

TAPS_NEED = 1 << 12 | 1 << 38 | 1 << 39  # CAP_NET_ADMIN, CAP_PERFMON, CAP_BPF


def held(pid):
    bits = 0
    for status in pathlib.Path(f"/proc/{pid}/task").glob("*/status"):
        for value in re.findall(r"Cap(?:Prm|Eff|Amb):\t(\w+)", status.read_text()):
            bits |= int(value, 16) & TAPS_NEED
    return bits


def scene(f):
    f.boot()
    holders = sorted(name for name, process in f.processes.items() if held(process.pid))
    return holders != ["exit", "tagger"], f"these hold them: {holders}"


main(scene)
