"""H101. operations.md, "What a change costs": "what came before the change is judged first", and a new key costs
"No gap". failures.md: after a verifier's pause a spare replays the taps' logs, and "No block is skipped or
repeated".

The chain's verifier hangs. In the next 0.6 s a link alters five packets, and 1 s after the hang the key is rotated.
The spare then takes over. The control rotates no key. """

# Open: H101
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, show, udp, vouches


def job():
    chain = Chain("c")
    chain.at["link 1"] = lambda frame, out: out(udp(port_of(frame), b"forged") if port_of(frame) < 30000 else frame)
    with Rig(chain) as rig:
        rig.background(chain, 200, 14)
        rig.later(5, rig.pause, rig.owner())
        rig.stream(chain, 10, 5.1, 5.55, lambda n: udp(10000 + n, os.urandom(20)))
        if not CONTROL:
            rig.later(6, rig.cli_aside, "chain", "rotate-key", "c")
        rig.run(19)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith(b"forged") for frame in chain.delivered) == 5, "the altered packets were not delivered")
    show(row for row in rows if not vouches(row))
    print(f"expected 5 of modify at f1>exit; got {findings(rows)}, and {outcomes(rows)}")
    return findings(rows) != {"modify at f1>exit": 5}


main(job)
