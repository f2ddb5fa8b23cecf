"""H110. The brief, promise 4: "A tap's own trouble excuses only what it can explain". verdicts.md: a tap that was
down excuses "any extra packet on the hop below for 3 s more", and a function's extra packets for 30 s only if the
verifier lost its state or "both taps before" it were blind.

The chain gets one new key. 4 s later its exit restarts. From 6 s after that, the first function, a firewall, alters
ten packets. The control gives no new key. """

# Open: H110
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def job():
    chain = Chain("c", ["may_drop = true", ""])
    chain.at["f1"] = lambda frame, out: out(udp(port_of(frame), b"forged") if port_of(frame) < 30000 else frame)
    with Rig(chain) as rig:
        rig.background(chain, 100, 35)
        if not CONTROL:
            rig.later(2, rig.cli_aside, "chain", "rotate-key", "c")
        rig.later(6, rig.kill, "exit")
        rig.later(6.1, rig.start, "exit")
        rig.stream(chain, 0.5, 12, 31, lambda n: udp(10000 + n, os.urandom(20)))
        rig.run(39)
        rows = [row for row in rig.verdicts(chain) if row["last"] > 11.9]
    need(sum(frame.endswith(b"forged") for frame in chain.delivered) == 10, "the altered packets were not delivered")
    print(f"expected 10 of modify at f1; got {findings(rows)}, and {outcomes(rows)}")
    return findings(rows) != {"modify at f1": 10}


main(job)
