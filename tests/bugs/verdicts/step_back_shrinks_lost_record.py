"""The verifiers are paused for 8 s, in which the tagger's wall clock is set back 30 s and the chain gets a new key.

The record of the lost log is 0.05 s long, so the 700 packets of that time, 7 of them dropped, lie in no verdict by
either clock. `--control` leaves the clock alone.
"""

# Fixed: N378

import json
import os
from datetime import datetime, timezone

from clock_rig import ClockRig
from rig import CONTROL, Chain, main, need, outcomes, udp

PAUSE, RESUME, END, STEP = 4, 12, 16, 0 if CONTROL else -30


def job():
    chain = Chain("web", [""])
    chain.at["link 1"] = lambda frame, out: (PAUSE + 0.5 < rig.now() < 11.5 and frame.endswith(b"50")) or out(frame)
    with ClockRig(chain) as rig:
        rig.stream(chain, 100, 0, END, lambda n: udp(3000, os.urandom(20) + b"%04d" % n))
        for node in ("verifier-1", "verifier-2"):
            rig.later(PAUSE, rig.pause, node)
            rig.later(RESUME, rig.pause, node, False)
        rig.later(11.005, rig.set_wall_clock, "tagger", STEP)
        rig.later(11.5, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(END + 4)
        rows = rig.verdicts(chain)
        since, until = (datetime.fromtimestamp(rig.began + at, timezone.utc).isoformat()[:-6] + "Z" for at in (5, 10))
        found = rig.cli("observe", "web", "--since", since, "--until", until, "--json").splitlines()
        print("a read from 5 to 10 s gives", [json.loads(line).get("reason") for line in found])
    need(len(chain.delivered) == 100 * END - 7, f"{len(chain.delivered)} packets were delivered")
    for row in rows:
        if row.get("contents") == "unknown" or row["findings"]:
            print(f"{row['first']:6.2f} to {row['last']:6.2f} s", row["packets"], outcomes([row]), row.get("range"))
    bare = [
        n
        for n in range(100 * PAUSE, 1100)
        if not any(row["first"] - 0.1 < n / 100 + by < row["last"] + 0.1 for row in rows for by in (0, STEP))
    ]
    print(f"{len(bare)} packets lie in no verdict, by the old clock or the new")
    return len(bare) > 100


main(job)
