"""H202. Taking an idle instance away erases the last 3 s of drops on the link to its function.

Promise: networks.md, "These changes leave no gap"; operations.md, "what came before the change is judged first".
Trigger: a switch drops 10 packets on the way to the firewall. A second later its standby, which is healthy and never
got a packet, is taken off the list. The control keeps the standby.
"""

# Open: H202
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, main, outcomes


def scenario(lab):
    chain = firewalls(lab)
    lab.apply(chain("fw", "fw2"), wait=True)
    lab.traffic("west", 2)
    lab.rule("iifname west udp dport 6001 drop")
    start = lab.warm()
    for _ in range(10):
        lab.send("west", 2, 6001)
        time.sleep(0.05)
    time.sleep(1)
    if not CONTROL:
        lab.apply(chain("fw"))
    verdicts = lab.settled(start)
    assert len(lab.lost(6001)) == 10
    told = findings(verdicts, 6001)
    return sum(told.values()) >= 10, f"expected 10 drops at tagger>fw; came {told}, in {outcomes(verdicts)}"


main(scenario)
