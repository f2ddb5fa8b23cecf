"""N2307. verdicts.md gives `function_silent` for a function that let nothing out.

A firewall may drop only the packets of two ports, and passes 100 others a second at once. It blocks one port's, and
lets each of the other's go after 2 s. In the control it has `may_drop` for all packets, and does just the same.
"""

# Open: N2307
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def job():
    chain = Chain("c", ["may_drop = true" if CONTROL else 'allow = ["drop udp src port 2323-2324"]'])
    chain.at["f1"] = lambda frame, out: port_of(frame) == 2323 or out(frame, 2 * (port_of(frame) == 2324))
    with Rig(chain) as rig:
        rig.background(chain, 100, 18)
        rig.stream(chain, 2, 1, 13, lambda n: udp(2323 + n % 2, os.urandom(20)))
        rig.run(21)
        rows = rig.verdicts(chain)
    need(not findings(rows) and len(chain.delivered) == 1812, "not all packets were delivered")
    print(f"expected no function_silent, since the firewall let out 100 packets a second; got {outcomes(rows)}")
    return "function_silent" in outcomes(rows)


main(job)
