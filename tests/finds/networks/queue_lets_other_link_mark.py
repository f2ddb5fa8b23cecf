"""N2301. A link with no declared queue marks packets as congested, and that reads clean.

Promise: networks.md, "A link with a declared queue may also mark a packet ... Every other change of ECN on a link is
a `modify`"; promise 3.
Trigger: the manual's two-way chain declares a queue in the link that leaves the IPS. A switch turns ECT(0) into CE in
10 answers between the firewall and the western exit, where no queue is declared. The control declares none at all.
"""

# Open: N2301
# Shows: by timing
import time

from harness import BACK, BOTH_ENDS, CONTROL, findings, main, outcomes


def scenario(lab):
    lab.end("west", 1)
    lab.end("east", 9)
    lab.two_way("fw", 2, 1, 3)
    lab.two_way("ips", 3, 12, 9)
    lab.cluster("w-fw", "w-ips", "tagger2", "exit2")
    ips = lab.function("ips", **({} if CONTROL else {"queues": ["east"]}))
    lab.apply(lab.chain(lab.function("fw"), ips, **BOTH_ENDS), wait=True)
    lab.traffic("west", 2, 150)
    lab.traffic("east", 13, 150, **BACK)
    lab.rule("iifname fw udp dport 6001 ip ecn set 3")
    start = lab.warm()
    numbers = []
    for _ in range(10):
        numbers.append(lab.send("east", 13, 6001, tos=2, **BACK))
        time.sleep(0.2)
    verdicts = lab.settled(start)
    assert all(lab.got[number][0][2][15] == 3 for number in numbers)
    told = findings(verdicts)
    return told == {"modify fw>exit": 10}, f"expected 10 of modify fw>exit; came {told}, in {outcomes(verdicts)}"


main(scenario)
