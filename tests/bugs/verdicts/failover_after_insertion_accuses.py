"""A function is inserted in place of a link that takes 2.8 s, in order. The verifiers restart 2.7 s later.

The checkpoint does not say that the taps had other settings just before it. So in the replay the old link's last
packets, which are untouched, read `inject at f2>exit`. With `--control` the verifiers run on.
"""

# Open: N1009

import os
from pathlib import Path

from rig import CONTROL, FUNCTION, HOST, LINK, Chain, Rig, findings, main, need, outcomes, udp

OLD_S, CHANGE, KILL, RATE, END = 2.8, 4, 6.7, 100, 14


def job():
    chain = Chain("web", [""])
    chain.at["link 1"] = lambda frame, out: out(frame, OLD_S)
    with Rig(chain) as rig:
        text = chain.toml().replace(f'exit_via = "{HOST}:{LINK + 9}"\n', "")
        text += f'[[chain.function]]\nname = "f2"\nwitness = "witness-2"\naddress = "{HOST}:{FUNCTION + 1}"\n'
        Path(rig.folder, "new.toml").write_text(text)
        rig.stream(chain, RATE, 0, END, lambda n: udp(4000, os.urandom(24), ident=n))
        rig.later(CHANGE, rig.cli_aside, "chain", "apply", "new.toml")
        for verifier in () if CONTROL else ("verifier-1", "verifier-2"):
            rig.later(KILL, rig.kill, verifier)
            rig.later(KILL + 0.5, rig.start, verifier)
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    need(any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    need(len(set(chain.delivered)) == len(chain.delivered) == RATE * END, f"{len(chain.delivered)} were delivered")
    print(f"all {RATE * END} were delivered, untouched: {outcomes(rows)}; {findings(rows)}")
    return findings(rows)


main(job)
