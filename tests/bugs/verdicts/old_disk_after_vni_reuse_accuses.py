"""A chain is removed, and added again on its VNI with the two functions swapped. Later a witness returns with a disk
from before. Until it hears from the cluster it sends by the old order, so packets circle between the two witnesses.
Nobody tampers, so there must be no finding. If the swap is refused, the chain is added again as it was.

The witness is cut off for 2 s as it starts, or with `--in-touch` not at all. With `--control` it keeps its own disk.
"""

# Fixed: N1390
# Fixed: N1390 --in-touch

import collections
import os
import shutil
import subprocess
import sys
from pathlib import Path

import rig as harness
from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

IN_TOUCH, GROUP, END = "--in-touch" in sys.argv, 4242, 16
CUT = f"table ip cut {{ chain c {{ type filter hook output priority 0; meta skgid {GROUP} ip protocol tcp drop; }}; }}"


class MarkedRig(Rig):
    """The first witness has a group of its own, by which nftables knows its connections."""

    def start(self, node):
        with open(Path(self.folder, node + ".log"), "a") as log:
            words = [harness.PROGRAM, "run", node, "--settings", "c.toml"]
            group = GROUP if node == "witness-1" else None
            self.nodes[node] = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log, group=group)


def add_again(rig, chain):
    head, first, last = chain.toml().split("[[chain.function]]")
    Path(rig.folder, "new.toml").write_text("[[chain.function]]".join((head, last, first)))
    rig.cli("chain", "remove", chain.name)
    while True:
        try:
            return rig.cli("chain", "apply", "--wait", "new.toml")
        except subprocess.CalledProcessError as refused:
            need(rig.now() < 90, refused.stderr)
            if "take a new VNI" in refused.stderr:
                Path(rig.folder, "new.toml").write_text(chain.toml())
            rig.run(rig.now() + 1)


def job():
    chain, passes = Chain("web", ["", ""]), collections.Counter()

    def second(frame, out):
        passes[frame] += 1
        out(frame, 0.001 if IN_TOUCH else 0.02)

    def restart():
        rig.kill("witness-1")
        if not CONTROL:
            shutil.rmtree(disk)
            shutil.copytree(old, disk)
        if not IN_TOUCH:
            subprocess.run(["nft", CUT], check=True)
            rig.later(rig.now() + 2, subprocess.Popen, ["nft", "delete table ip cut"])
        rig.start("witness-1")

    chain.at["f2"] = second
    with MarkedRig(chain) as rig:
        disk, old = Path(rig.folder, "chainwitness-data/state/witness-1"), Path(rig.folder, "old")
        with rig.stopped("witness-1"):
            shutil.copytree(disk, old)
        add_again(rig, chain)
        rig.began += rig.now() + 4
        rig.stream(chain, 1000 if IN_TOUCH else 20, 0, END, lambda n: udp(4000, os.urandom(24)))
        rig.later(6, restart)
        rig.run(END + 9)
        rows = rig.verdicts(chain)
    # 20 packets a second are too few to be sure of carrying a MAC.
    need(not IN_TOUCH or any(row["verdict"] == "clean" for row in rows), "the new chain has no clean block")
    vouched = [row for row in rows if row["verdict"] == "clean" or row.get("contents") == "intact"]
    need({row["first"] > 6 for row in vouched} == {False, True}, "nothing is vouched for on one side of the restart")
    print(f"one packet passed f2 {max(passes.values())} times; {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows)


main(job)
