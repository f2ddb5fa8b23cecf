"""H220. After an instance is added, the old firewall's injections go without a finding for 12 s.

Promise: networks.md, "These changes leave no gap". verdicts.md allows `late_or_injected` only "for 33 s after a chain
begins in the kernel or a tap has trouble, or after a move of a chain that blocks thousands of packets in 30 s".
Trigger: the chain is 43 s old, and its firewall may drop but has blocked nothing. The firewall forges 3 packets a
second, and a second instance is listed. The control lists none.
"""

# Open: H220
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, main, outcomes


def scenario(lab):
    chain = firewalls(lab)
    lab.apply(chain("fw", may_drop=True), wait=True)
    lab.traffic("west", 2)
    start = lab.warm()
    time.sleep(33)
    lab.sockets["fw"] = lab.raw("fw")
    forger = lab.traffic("fw", 3, 3, 6001)
    time.sleep(4)
    if not CONTROL:
        lab.apply(chain("fw", "fw2", may_drop=True))
    time.sleep(10)
    forger["rate"] = 0
    verdicts = lab.settled(start)
    forged = sum(port == 6001 for _, _, port in list(lab.sent.values()))
    told = findings(verdicts, 6001)
    return sum(told.values()) >= forged, f"expected {forged} injections at fw; came {told}, in {outcomes(verdicts)}"


main(scenario)
