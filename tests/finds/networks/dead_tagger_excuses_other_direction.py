"""H206. While the tagger of the way back is dead, packets injected into the way forward are never told.

Promise 4: "A tap's own trouble excuses only what it can explain"; verdicts.md excuses "any extra packet on the hop
below" the tap that was down, and the forward link to the firewall is not below that tagger.
Trigger: the manual's two-way chain. tagger[east], which has only a `back` point, is killed. A stranger on the switch
then sends 10 packets into the firewall's forward arm, and they reach the server. The control kills nothing.
"""

# Open: H206
# Shows: by timing
import time

from harness import CONTROL, findings, main, outcomes, two_way_chain


def scenario(lab):
    lab.end("stranger", 20)
    start = two_way_chain(lab)
    if not CONTROL:
        lab.kill("tagger2")
    time.sleep(6)
    for _ in range(10):
        lab.send("stranger", 2, 6001)
        time.sleep(0.3)
    verdicts = lab.settled(start)
    assert not lab.lost(6001)
    told = findings(verdicts, 6001)
    return sum(told.values()) >= 10, f"expected 10 injections at tagger>fw; came {told}, in {outcomes(verdicts)}"


main(scenario)
