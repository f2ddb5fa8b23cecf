"""A NAT's witness restarts, and the link after the NAT drops packets all along. Every finding must name its connection
as that entered the chain. Where that is not known it must name none, and never the one that the NAT made.

With --key the key is rotated instead. With --control neither happens.
"""

# Fixed: N543
# Fixed: N543 --key

import os
import sys

from rig import CONTROL, Chain, Rig, findings, main, need, port_of, udp

PUBLIC, END = bytes([203, 0, 113, 9]), 14


def job():
    chain = Chain("web", ['allow = ["nat"]', ""])
    chain.at["f1"] = lambda frame, out: out(udp(port_of(frame), frame[42:], src=PUBLIC), 0.2)
    chain.at["link 2"] = lambda frame, out: port_of(frame) % 5 == 0 or out(frame)
    with Rig(chain) as rig:
        rig.stream(chain, 200, 0, END, lambda n: udp(30000 + n, os.urandom(24)))
        for when in () if CONTROL else (3, 9):
            if "--key" in sys.argv:
                rig.later(when, rig.cli_aside, "chain", "rotate-key", "web")
            else:
                rig.later(when, rig.kill, "witness-1")
                rig.later(when + 0.01, rig.start, "witness-1")
        rig.run(END + 5)
        rows = rig.verdicts(chain)
    need(findings(rows), "no drop was told")
    wrong = [(row["first"], each) for row in rows for each in row["findings"] if each.get("src_ip") == "203.0.113.9"]
    print(f"findings {findings(rows)}; {len(wrong)} name the NAT's address: {wrong[:2]}")
    return wrong


main(job)
