"""N2309. chains.md gives a new key "No gap", and `late_or_injected` only after a second one. The brief, promise 4: an
excuse covers only its own time.

A firewall blocks three packets a second, and alters one, so that checkpoints are frequent. The chain gets one new key,
and 14 s later its verifier restarts. No tap has trouble. The control restarts nothing.
"""

# Open: N2309
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp


def firewall(frame, out):
    if port_of(frame) != 2323:
        out(udp(port_of(frame), b"forged") if port_of(frame) < 30000 else frame)


def job():
    chain = Chain("c", ["may_drop = true"])
    chain.at["f1"] = firewall
    rig = Rig(chain)
    rig.names.remove("verifier-2")
    with rig:
        rig.background(chain, 100, 53)
        rig.stream(chain, 3, 0, 52, lambda n: udp(2323, os.urandom(20)))
        rig.stream(chain, 1, 0, 49.5, lambda n: udp(10000 + n, os.urandom(20)))
        rig.later(2, rig.cli_aside, "chain", "rotate-key", "c")
        if not CONTROL:
            rig.later(16, rig.kill, "verifier-1")
            rig.later(16.5, rig.start, "verifier-1")
        rig.run(57)
        rows = rig.verdicts(chain)
    need(sum(frame.endswith(b"forged") for frame in chain.delivered) == 50, "the altered packets were not delivered")
    print(f"expected 50 of modify at f1; got {findings(rows)}, and {outcomes(rows)}")
    return findings(rows) != {"modify at f1": 50}


main(job)
