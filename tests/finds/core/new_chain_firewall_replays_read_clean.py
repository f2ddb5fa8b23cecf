"""H109. deciding.md: an injection by a function with `may_drop` is "Unknown for the chain's first 33 s" in the
kernel. verdicts.md: such an extra packet is `late_or_injected`, is a stray, and "keeps the block of its time from
being clean".

A new chain with its taps in the kernel. No fault, and no change. From about 10 s after it began, its firewall sends
50 extra copies of each of ten packets. The control waits 40 s first. """

# Open: H109
# Shows: by timing
import os

os.environ["KERNEL"] = "1"
from harness import CONTROL, Chain, Rig, findings, main, need, outcomes, port_of, udp, vouches  # noqa: E402


def job():
    chain, start = Chain("c", ["may_drop = true"]), 40 if CONTROL else 6
    chain.at["f1"] = lambda frame, out: [out(frame, n * 0.002) for n in range(51 if port_of(frame) < 30000 else 1)]
    with Rig(chain) as rig:
        rig.background(chain, 100, start + 13)
        rig.stream(chain, 1, start, start + 10, lambda n: udp(10000 + n, os.urandom(20) + b"pay"))
        rig.run(start + 18)
        rows = [row for row in rig.verdicts(chain) if row["last"] > start - 0.1]
    need(sum(frame.endswith(b"pay") for frame in chain.delivered) == 510, "the copies were not delivered")
    print(f"expected a finding or a doubt for the 500 extra packets; got {findings(rows)} and {outcomes(rows)}")
    return all(map(vouches, rows))


main(job)
