"""N2002. export.md: "Every block that began before `complete_until` has its verdict in the file".

An inline tagger is paused from 2 to 8 s. Ten packets come at 3 s, and a link drops them when they go on. At
8.9 s the tenant exports the period from 1 to 5 s. `--control` pauses nothing.
"""

# Open: N2002
# Shows: by timing
import json
import os
import subprocess
from datetime import datetime, timezone
from pathlib import Path

from harness import CONTROL, Chain, Rig, findings, main, need, port_of, show, udp


def job():
    chain = Chain("c")
    chain.at["link 1"] = lambda frame, out: port_of(frame) == 4000 or out(frame)
    with Rig(chain) as rig:
        rig.background(chain, 100, 1.5)
        rig.stream(chain, 100, 3, 3.095, lambda n: udp(4000, os.urandom(24)))
        if not CONTROL:
            rig.later(2, rig.pause, "tagger")
            rig.later(8, rig.pause, "tagger", False)
        rig.run(8.9)
        since, until = (datetime.fromtimestamp(rig.began + at, timezone.utc).strftime("%FT%T.%fZ") for at in (1, 5))
        rig.cli("export", "c", "--since", since, "--until", until, "--out", "export")
        text = Path(rig.folder, "export").read_text()
        Path(rig.folder, "signer").write_text(rig.cli("signer"))
        words = [os.path.abspath(os.environ["CHAINWITNESS"]), "check-export", "export", "--signer", "signer"]
        is_whole = subprocess.run(words, cwd=rig.folder).returncode == 0
        rig.run(14)
        rows = rig.verdicts(chain)
    need(sum(findings(rows).values()) == 10, "the drops were not told")
    exported = {json.loads(line).get("sequence") for line in text.splitlines()}
    lacking = [row for row in rows if 1 < row["first"] < 5 and row["sequence"] not in exported]
    show(lacking)
    print(f"expected a whole export to have each block of its period; it lacks {len(lacking)}, whole: {is_whole}")
    return is_whole and lacking


main(job)
