"""A tagger moves to other ports, and its old process is stopped after 2.5 s, within the 3 s that the manual allows.

The first link takes 1.5 s, in order. The old process's last packets are untouched, and read `inject`.
With `--control` it is stopped after 1 s.
"""

# Fixed: N1004

import os
import shutil
import subprocess
from pathlib import Path

import rig as harness
from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

LINK_S, STOP_S, NEW_PORT, RATE, END = 1.5, 1 if CONTROL else 2.5, 7150, 100, 12


def job():
    chain = Chain("web", [""])
    chain.at["link 0"] = lambda frame, out: out(frame, LINK_S)

    def start_new():
        words = [harness.PRODUCT, "run", "tagger", "--settings", "c.toml"]
        rig.nodes["new"] = subprocess.Popen(words, cwd=other, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    with Rig(chain) as rig:
        other = Path(rig.folder, "other")
        data = "chainwitness-data"
        shutil.copytree(Path(rig.folder, data), other / data, ignore=shutil.ignore_patterns("store"))
        text = Path(rig.folder, "c.toml").read_text()
        (other / "c.toml").write_text(text.replace('role = "tagger"', f'role = "tagger"\nport = {NEW_PORT}'))
        rig.stream(chain, RATE, 0, END, lambda n: udp(4000, os.urandom(24), ident=n))
        rig.later(3, start_new)
        rig.later(3 + STOP_S - 0.1, setattr, harness, "TAGGER", NEW_PORT)
        rig.later(3 + STOP_S, rig.nodes["tagger"].terminate)
        rig.run(END + 7)
        rows = rig.verdicts(chain)
    need(any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    print(f"{len(chain.delivered)} of {RATE * END} were delivered, untouched: {outcomes(rows)}; {findings(rows)}")
    return findings(rows)


main(job)
