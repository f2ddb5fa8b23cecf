"""H204. Draining a verifier just after a new key opens a gap, and tampering in it goes untold.

Promise: operations.md, a new key costs "No gap"; promise 7, "Moves are seamless".
Trigger: `chain rotate-key`, and at once `node drain` of the chain's verifier, while a switch drops 20 packets a
second. The control drains with no new key.
"""

# Open: H204
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, main, outcomes


def scenario(lab):
    lab.apply(firewalls(lab, verifiers=2)(), wait=True)
    lab.traffic("west", 2)
    lab.rule("iifname fw udp dport 6001 drop")
    start = lab.warm()
    deeds = lab.traffic("west", 2, 20, 6001)
    time.sleep(4)
    if not CONTROL:
        lab.cw("chain", "rotate-key", "web")
    lab.cw("node", "drain", "verifier1")
    time.sleep(3)
    deeds["rate"] = 0
    verdicts = lab.settled(start)
    dropped, told = len(lab.lost(6001)), sum(findings(verdicts).values())
    assert dropped > 50
    return told >= dropped, f"expected {dropped} drops to be told; came {told}, in {outcomes(verdicts)}"


main(scenario)
