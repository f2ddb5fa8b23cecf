"""A function is inserted behind a NAT whose witness is cut off from the cluster. Untouched packets read `inject`.

That witness goes on sending by the old path, as it must. With `--may-send` the first function is no NAT, but sends
packets of its own, as it may. With `--restart` the witness is not cut off, but down at the change, and then starts
from its own disk. With `--control` it hears of the change at once.
"""

# Fixed: N912
# Fixed: N912 --may-send
# Fixed: N912 --restart

import os
import subprocess
import sys
from pathlib import Path

import rig as harness
from rig import CONTROL, FUNCTION, HOST, Chain, Rig, findings, main, need, outcomes, udp

SENDS, RESTART, GROUP, END = "--may-send" in sys.argv, "--restart" in sys.argv, 4242, 18
CUT = f"table ip cut {{ chain c {{ type filter hook output priority 0; meta skgid {GROUP} ip protocol tcp drop; }}; }}"


class MarkedRig(Rig):
    """The first witness has a group of its own, by which nftables knows its connections."""

    def start(self, node):
        with open(Path(self.folder, node + ".log"), "a") as log:
            words = [harness.PRODUCT, "run", node, "--settings", "c.toml"]
            group = GROUP if node == "witness-1" else None
            self.nodes[node] = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log, group=group)


def nft(text):
    subprocess.Popen(["nft", text])


def job():
    chain, sent = Chain("web", ["may_send = true" if SENDS else 'allow = ["nat"]']), []

    def function(frame, out):
        frames = [frame, udp(5000, frame[42:])] if SENDS else [udp(4000, frame[42:], src=bytes([203, 0, 113, 9]))]
        for each in frames:
            sent.append(each)
            out(each)

    chain.at["f1"] = function
    insert = f"chain insert-function web f2 --witness witness-2 --address {HOST}:{FUNCTION + 1}"
    with MarkedRig(chain) as rig:
        rig.stream(chain, 2000 if RESTART else 100, 0, END, lambda n: udp(4000, os.urandom(24)))
        if RESTART:
            rig.later(6 if CONTROL else 3, rig.kill, "witness-1")
            rig.later(10, rig.start, "witness-1")
        elif not CONTROL:
            rig.later(3, nft, CUT)
            rig.later(10, nft, "delete table ip cut")
        rig.later(4, rig.cli_aside, *insert.split())
        rig.run(END + 8)
        rows = rig.verdicts(chain)
    need(any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    need(RESTART or sorted(chain.delivered) == sorted(sent), f"{len(chain.delivered)} of {len(sent)} were delivered")
    print(f"{len(chain.delivered)} of f1's {len(sent)} packets came: {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
