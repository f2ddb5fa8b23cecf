"""H201. Moving a guest while the chain is behind erases the tampering in the whole backlog, on every hop.

Promise: networks.md, "These changes leave no gap"; operations.md, "what came before the change is judged first";
failures.md, of a paused witness, "a short pause costs only time".
Trigger: the IPS's witness is paused for 9 s. A switch drops, alters and reroutes 15 packets. Four seconds later the
firewall is moved as the manual says: list the new server, move the traffic, take the old one away.
The control has the pause and the deeds, and no move.
"""

# Open: H201
# Shows: by timing
import time

from harness import CONTROL, findings, firewalls, mac, main, outcomes


def scenario(lab):
    chain = firewalls(lab)
    lab.apply(chain("fw"), wait=True)
    traffic = lab.traffic("west", 2)
    lab.rule("iifname ips udp dport 6001 drop")
    lab.rule("iifname ips udp dport 6002 @th,64,8 set 0x21")
    lab.rule(f"iifname fw udp dport 6003 ether daddr set {mac(9)}")
    start = lab.warm()
    lab.pause("w-ips")
    time.sleep(1)
    for port in (6001, 6002, 6003) * 5:
        lab.send("west", 2, port)
    time.sleep(4)
    if not CONTROL:
        lab.apply(chain("fw", "fw2"), check=False)
        traffic["to"] = 6
    time.sleep(2.5)
    if not CONTROL:
        lab.apply(chain("fw2"), check=False)
    time.sleep(1)
    lab.resume("w-ips")
    verdicts = lab.settled(start, after=8)
    told = [sum(findings(verdicts, port).values()) for port in (6001, 6002, 6003)]
    return min(told) >= 5, f"expected 5 drops, 5 modifications and 5 reroutes; came {told}, in {outcomes(verdicts)}"


main(scenario)
