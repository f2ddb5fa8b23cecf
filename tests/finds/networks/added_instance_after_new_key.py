"""H208. Adding an instance in the 36 s after a new key opens a gap on every hop, also far from that function.

Promise: networks.md, "These changes leave no gap"; operations.md, a new key costs "No gap".
Trigger: `chain rotate-key`, and 15 s later a second firewall is listed, while a switch drops 30 packets a second on
the last link, between the IPS and the exit. The control adds the instance with no new key.
"""

# Open: H208
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, main, outcomes


def scenario(lab):
    chain = firewalls(lab)
    lab.apply(chain("fw"), wait=True)
    lab.traffic("west", 2)
    lab.rule("iifname ips udp dport 6001 drop")
    start = lab.warm()
    if not CONTROL:
        lab.cw("chain", "rotate-key", "web")
    time.sleep(12)
    deeds = lab.traffic("west", 2, 30, 6001)
    time.sleep(3)
    lab.apply(chain("fw", "fw2"))
    time.sleep(3)
    deeds["rate"] = 0
    verdicts = lab.settled(start)
    dropped, told = len(lab.lost(6001)), sum(findings(verdicts).values())
    assert dropped > 50
    return told >= dropped, f"expected {dropped} drops to be told; came {told}, in {outcomes(verdicts)}"


main(scenario)
