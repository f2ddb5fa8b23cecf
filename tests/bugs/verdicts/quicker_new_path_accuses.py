"""A function is inserted, and the new links are quicker than the one they replace, which takes 1 s, in order.

The old link's last packets are untouched, and read `inject at f2>exit`, a link that they never crossed.
With `--address` a slow function is replaced by a quick one at another address, and reads `inject at f1`.
With `--control` the new way takes as long as the old.
"""

# Open: N1009
# Open: N1009 --address

import os
import struct
import sys
from pathlib import Path

from rig import CONTROL, FUNCTION, HOST, LINK, WITNESS, Chain, Rig, findings, main, need, outcomes, udp

ADDRESS, OLD_S, NEW_S, RATE, END = "--address" in sys.argv, 1, 1 if CONTROL else 0, 100, 10


def job():
    chain = Chain("web", [""])
    chain.at["f1" if ADDRESS else "link 1"] = lambda frame, out: out(frame, OLD_S)

    def new_function(frame, out):
        if not ADDRESS:
            return out(frame, NEW_S)
        datagram = struct.pack("!2I", 8 << 24, chain.vni << 8) + frame
        rig.later(rig.now() + NEW_S, line.sendto, datagram, (HOST, WITNESS + 1))

    chain.at["f2"] = new_function
    with Rig(chain) as rig:
        (line,) = (line for line, port in rig.ports.items() if port == FUNCTION + 1)
        if ADDRESS:
            text = chain.toml().replace(f":{FUNCTION}", f":{FUNCTION + 1}")
        else:
            text = chain.toml().replace(f'exit_via = "{HOST}:{LINK + 9}"\n', "")
            text += f'[[chain.function]]\nname = "f2"\nwitness = "witness-2"\naddress = "{HOST}:{FUNCTION + 1}"\n'
        Path(rig.folder, "new.toml").write_text(text)
        rig.stream(chain, RATE, 0, END, lambda n: udp(4000, os.urandom(24), ident=n))
        rig.later(4, rig.cli_aside, "chain", "apply", "new.toml")
        rig.run(END + 6)
        rows = rig.verdicts(chain)
    need(any(row["settings_version"] > 1 for row in rows), "the chain did not change")
    need(len(set(chain.delivered)) == len(chain.delivered) == RATE * END, f"{len(chain.delivered)} were delivered")
    print(f"all {RATE * END} were delivered, untouched: {outcomes(rows)}; {findings(rows)}")
    return findings(rows)


main(job)
