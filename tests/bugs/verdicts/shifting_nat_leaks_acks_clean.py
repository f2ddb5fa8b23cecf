"""A NAT that also shifts sequence numbers carries a download's acknowledgements, and the chain gets a new key.

Five seconds later it lets them all out untranslated and unshifted. That must be told, as a finding or as unknown
contents. With --at-once it does so right after the new key. With --control the key stays.
"""

# Fixed: N607
# Fixed: N631 --at-once

import sys

from rig import A, ACK, CONTROL, SYN, Chain, Rig, findings, main, need, outcomes, tcp

NAT, COUNT, TURN = bytes([203, 0, 113, 1]), 120, 30 if "--at-once" in sys.argv else 80


def segment(n, changed=False):
    src, shift = (NAT, 7000) if changed else (A, 0)
    return tcp(5000, shift + 5 + (n > 0), 1000 * n, flags=ACK if n else SYN, src=src, ident=n + 1)


def job():
    chain = Chain("web", ['allow = ["nat", "normalize"]'])
    table = {segment(n): segment(n, n < TURN) for n in range(COUNT)}
    chain.at["f1"] = lambda frame, out: out(table.get(frame, frame))
    with Rig(chain) as rig:
        rig.background(chain, 100, 14)
        rig.stream(chain, 10, 0.5, 0.45 + COUNT / 10, segment)
        if not CONTROL:
            rig.later(3, rig.cli_aside, "chain", "rotate-key", "web")
        rig.run(18)
        rows = [row for row in rig.verdicts(chain) if row["last"] > 8.4 and row.get("packets")]
    need(rows and all(frame in chain.delivered for frame in table.values()), "packets were lost")
    print(f"in the last 4 s: blocks {outcomes(rows)}; findings {findings(rows)}")
    return not findings(rows) and not any(row.get("contents") == "unknown" for row in rows)


main(job)
