"""N2006. verdicts.md: an injected packet is a stray "unless its connection's block or the pool's was open then".

The tagger restarts. From 20 to 25 s later, the last link injects 30 packets into a call, which has a flow of its own.
`--control` restarts nothing.
"""

# Open: N2006
# Shows: by timing
import os

from harness import CONTROL, Chain, Rig, findings, main, need, udp, vouches

CALL = 5000


def job():
    chain, times = Chain("c"), [21 + n / 6 for n in range(30)]
    with Rig(chain) as rig:
        rig.background(chain, 100, 28)
        rig.stream(chain, 50, 18, 28, lambda n: udp(CALL, os.urandom(40)))
        if not CONTROL:
            rig.later(1, rig.kill, "tagger")
            rig.later(1, rig.start, "tagger")
        for at in times:
            rig.later(at, rig.send, chain, udp(CALL, os.urandom(40)), 1)
        rig.run(31)
        rows = rig.verdicts(chain)
    need(findings(rows) == {"inject at f1>exit": len(times)}, "the injections were not told")
    call = [row for row in rows if row.get("src_port") == CALL and not row["flow"].endswith("-1")]
    need(call, "the call has no flow")
    print(f"expected the call's open blocks to be tampered; {sum(map(vouches, call))} of {len(call)} are vouched for")
    return all(map(vouches, call))


main(job)
