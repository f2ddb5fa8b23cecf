"""H203. Adding an instance erases the drops of that moment, also those made before the instance was listed.

Promise: networks.md, "These changes leave no gap"; operations.md, "what came before the change is judged first".
Trigger: a switch drops 10 packets on the way to the firewall, which has an active and a standby instance. A second
later a third instance is listed. The control lists none.
"""

# Open: H203
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, main, outcomes


def scenario(lab):
    lab.router("fw3", 7, 3)
    chain = firewalls(lab, "w-fw3")
    lab.apply(chain("fw", "fw2"), wait=True)
    lab.traffic("west", 2)
    lab.rule("iifname west udp dport 6001 drop")
    start = lab.warm()
    for _ in range(10):
        lab.send("west", 2, 6001)
        time.sleep(0.05)
    time.sleep(1)
    if not CONTROL:
        lab.apply(chain("fw", "fw2", "fw3"))
    verdicts = lab.settled(start)
    assert len(lab.lost(6001)) == 10
    told = findings(verdicts, 6001)
    return sum(told.values()) >= 10, f"expected 10 drops at tagger>fw; came {told}, in {outcomes(verdicts)}"


main(scenario)
