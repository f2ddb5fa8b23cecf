"""A chain's settings have changed. Its first witness is down, and its last function injects.

That function's own witness is healthy, and the first witness has never had any function but its own. The forgeries are
delivered, and get no finding. With `--modify` the last witness restarts, and then the first function alters packets.
With `--key` no tap has any trouble: the injections follow a new key by 1 to 2.8 s. `--control` leaves those events out.
With `--link` the last link injects instead.
"""

# Fixed: N1110
# Fixed: N1110 --modify
# Fixed: N1111 --key
# Fixed: N1111 --key --link

import os
import sys
from pathlib import Path

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp

MODIFY, KEY, END = "--modify" in sys.argv, "--key" in sys.argv, 22
HOP, PLACE = ("link 3", "f3>exit") if "--link" in sys.argv else ("f3", "f3")
TIMES = [11 + n * (0.2 if MODIFY or KEY else 0.6) for n in range(10)]


def job():
    chain = Chain("web", ["", "", ""])

    def alter(frame, out):
        out(udp(5000, frame[42:-6] + b"forged") if port_of(frame) == 5000 else frame)

    def inject_later(frame, out):
        del chain.at[HOP]
        out(frame)
        for when in TIMES:
            rig.later(when, out, udp(5000, os.urandom(8) + b"forged"))

    chain.at = {"f1": alter} if MODIFY else {HOP: inject_later}
    with Rig(chain) as rig:
        chain.settings = "mac_bits = 33"
        Path(rig.folder, "new.toml").write_text(chain.toml())
        rig.cli("chain", "apply", "new.toml")
        rig.stream(chain, 100, 1, END, lambda n: udp(30000 + n, os.urandom(24), ident=n))
        for when in TIMES if MODIFY else ():
            rig.later(when, rig.send, chain, udp(5000, os.urandom(8) + b"honest"))
        if KEY and not CONTROL:
            rig.later(10, rig.cli_aside, "chain", "rotate-key", "web")
        elif not CONTROL:
            witness = "witness-3" if MODIFY else "witness-1"
            rig.later(9.5, rig.kill, witness)
            rig.later(10 if MODIFY else 18, rig.start, witness)
        rig.run(END + 4)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith(b"forged") for frame in chain.delivered) == 10, "the forgeries did not arrive")
    need(any(row["last"] > END - 1 for row in rows), "the verdicts are behind")
    print(f"10 forged packets were delivered: {outcomes(rows)}; findings {findings(rows)}")
    return findings(rows).get("modify at f1" if MODIFY else f"inject at {PLACE}", 0) < 10


main(job)
