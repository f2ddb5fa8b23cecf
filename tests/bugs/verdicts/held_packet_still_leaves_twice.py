"""A NAT with `may_drop` holds five datagrams of five connections. It lets each out translated after 5 s, and as it
entered after 7 s. The chain got a new key 5 s before they entered. Each second one must be a finding.

With --alike there is no new key, and the five have equal data. The witness cannot tell which left first, so each second
one must be a finding or have unknown contents. With --control each leaves only translated, and is not accused.
"""

# Fixed: N750
# Fixed: N751 --alike

import sys

from rig import CONTROL, Chain, Rig, findings, main, need, outcomes, udp

NAT, ALIKE = bytes([203, 0, 113, 1]), "--alike" in sys.argv


def job():
    chain = Chain("web", ['may_drop = true; allow = ["nat"]'])
    data = [b"%20d" % (0 if ALIKE else n) for n in range(5)]
    held = {udp(5000 + n, data[n]): udp(6000 + n, data[n], src=NAT) for n in range(5)}

    def function(frame, out):
        if frame not in held:
            return out(frame)
        out(held[frame], 5)
        if not CONTROL:
            out(frame, 7)

    chain.at["f1"] = function
    with Rig(chain) as rig:
        rig.background(chain, 200, 17)
        for n, frame in enumerate(held):
            rig.later(6 + n / 10, rig.send, chain, frame)
        if not ALIKE:
            rig.later(1, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(21)
        rows = rig.verdicts(chain)
    need(rows and all(frame in chain.delivered for frame in held.values()), "packets were lost")
    found = findings(rows)
    print(f"blocks {outcomes(rows)}; findings {found}")
    if CONTROL or not ALIKE:
        return found != ({} if CONTROL else {"inject at f1": len(held)})
    again = [row for row in rows if row["last"] > 12.5 and row["first"] < 15]
    print(f"when they left again: {outcomes(again)}")
    return found.get("inject at f1", 0) < len(held) and all(row.get("contents") != "unknown" for row in again)


main(job)
