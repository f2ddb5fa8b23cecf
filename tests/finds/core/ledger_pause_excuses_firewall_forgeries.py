"""H115. failures.md: while a majority of the ledgers is down, "Verdicts follow later, as far as the taps' logs
reach." verdicts.md gives `late_or_injected` only "for 33 s after a chain begins in the kernel or a tap has trouble,
or after a move of a chain that blocks thousands of packets in 30 s".

A firewall blocks 300 packets a second. The ledger is paused for 4 s, and from 3 s into that the firewall alters one
packet a second. No tap has trouble, and the chain has only one verifier, so it cannot move. The control pauses
nothing. """

# Open: H115
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def job():
    chain = Chain("c", ["may_drop = true"])
    chain.at["f1"] = lambda frame, out: port_of(frame) == 2323 or out(
        udp(port_of(frame), b"forged") if port_of(frame) < 30000 else frame
    )
    rig = Rig(chain)
    rig.names.remove("verifier-2")
    with rig:
        rig.background(chain, 100, 36)
        rig.stream(chain, 300, 0, 34, lambda n: udp(2323, os.urandom(20)))
        if not CONTROL:
            rig.later(20, rig.pause, "ledger")
            rig.later(24, rig.pause, "ledger", False)
        rig.stream(chain, 1, 23, 32.5, lambda n: udp(10000 + n, os.urandom(20)))
        rig.run(41)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith(b"forged") for frame in chain.delivered) == 10, "the altered packets were not delivered")
    print(f"expected 10 of modify at f1; got {findings(rows)}, and {outcomes(rows)}")
    return findings(rows) != {"modify at f1": 10}


main(job)
