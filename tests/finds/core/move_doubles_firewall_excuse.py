"""H111. verdicts.md gives `late_or_injected` only "for 33 s after a chain begins in the kernel or a tap has
trouble, or after a move of a chain that blocks thousands of packets in 30 s". The brief, promise 7: "Moves are
seamless."

A chain in the kernel carries 500 packets a second through a firewall that blocks nothing. About 40 s after it began
its verifier is drained, and from 5 s later the firewall alters ten packets. The control drains nothing. """

# Open: H111
# Shows: by timing
import os

os.environ["KERNEL"] = "1"
from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp  # noqa: E402


def job():
    chain = Chain("c", ["may_drop = true"])
    chain.at["f1"] = lambda frame, out: out(udp(port_of(frame), b"forged") if port_of(frame) < 30000 else frame)
    with Rig(chain) as rig:
        rig.background(chain, 500, 54)
        if not CONTROL:
            rig.later(36, rig.cli_aside, "node", "drain", rig.owner())
        rig.stream(chain, 1, 41, 51, lambda n: udp(10000 + n, os.urandom(20)))
        rig.run(58)
        rows = [row for row in rig.verdicts(chain) if row["last"] > 40.9]
    need(sum(frame.endswith(b"forged") for frame in chain.delivered) == 10, "the altered packets were not delivered")
    print(f"expected 10 of modify at f1; got {findings(rows)}, and {outcomes(rows)}")
    return findings(rows) != {"modify at f1": 10}


main(job)
