"""Two functions swap witnesses while the first witness is cut off, and each is pointed at its new return port.

The cut-off witness goes on feeding its former function, which answers to the second witness. Nobody tampers, and
the packets read `inject` at that function. With `--control` no witness is cut off.
"""

# Open: N1008

import os
import struct
import subprocess
from pathlib import Path

import rig as harness
from rig import CONTROL, FUNCTION, HOST, WITNESS, Chain, Rig, findings, main, need, outcomes, udp

GROUP, END = 4242, 16
CUT = f"table ip cut {{ chain c {{ type filter hook output priority 0; meta skgid {GROUP} ip protocol tcp drop; }}; }}"


class MarkedRig(Rig):
    """The first witness has a group of its own, by which nftables knows its connections."""

    def start(self, node):
        with open(Path(self.folder, node + ".log"), "a") as log:
            words = [harness.PRODUCT, "run", node, "--settings", "c.toml"]
            group = GROUP if node == "witness-1" else None
            self.nodes[node] = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log, group=group)


def swapped(text, one, other):
    return one.join(part.replace(one, other) for part in text.split(other))


def job():
    chain = Chain("web", ['allow = ["nat"]', ""])

    def answer(function, frame):
        (line,) = (line for line, port in rig.ports.items() if port == FUNCTION + function)
        witness = function if rig.now() < 4 else 1 - function
        line.sendto(struct.pack("!2I", 8 << 24, chain.vni << 8) + frame, (HOST, WITNESS + 3 * witness + 1))

    chain.at["f1"] = lambda frame, out: answer(0, udp(4000, frame[42:], src=bytes([203, 0, 113, 9])))
    chain.at["f2"] = lambda frame, out: answer(1, frame)
    with MarkedRig(chain) as rig:
        chain.functions.reverse()
        text = swapped(swapped(chain.toml(), '"f1"', '"f2"'), f":{FUNCTION}", f":{FUNCTION + 1}")
        Path(rig.folder, "new.toml").write_text(text)
        rig.stream(chain, 100, 0, END, lambda n: udp(4000, os.urandom(24)))
        if not CONTROL:
            rig.later(3, subprocess.Popen, ["nft", CUT])
            rig.later(10, subprocess.Popen, ["nft", "delete table ip cut"])
        rig.later(4, rig.cli_aside, "chain", "apply", "new.toml")
        rig.run(END + 8)
        rows = rig.verdicts(chain)
    need(any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    print(f"{len(chain.delivered)} of {100 * END} were delivered: {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
