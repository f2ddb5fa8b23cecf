"""N2306. On the last link of the way back, a mirror still has each deed counted twice.

Promise: verdicts.md, "Each deed is counted once"; networks.md, "A deed that is done before the copy is made ... is
counted once, and the other is a sequel."
Trigger: a two-way chain begins with a sensor on a mirror. A switch drops 10 answers as they leave the firewall.
In the control it drops 10 forward packets on the same link.
"""

# Open: N2306
# Shows: by timing
import collections
import time

from harness import BACK, BOTH_ENDS, CONTROL, main, sh


def scenario(lab):
    for name, number in (("west", 1), ("east", 9), ("ids", 4), ("ids2", 5)):
        lab.end(name, number)
    lab.two_way("fw", 2, 1, 9)
    lab.cluster("w-fw", "w-ids", "tagger2", "exit2")
    sh("tc filter add dev fw egress prio 20 u32 match u32 0 0 action mirred egress mirror dev ids")
    sh("tc filter add dev west egress prio 20 u32 match u32 0 0 action mirred egress mirror dev ids2")
    sensor = {"name": "ids", "witness": "w-ids", "enters": ["ids:tx", "ids2:tx back"], "mirror": True}
    lab.apply(lab.chain(sensor, lab.function("fw"), **BOTH_ENDS), wait=True)
    lab.traffic("west", 2, 150)
    lab.traffic("east", 12, 150, **BACK)
    lab.rule("iifname { west, fw } udp dport 6001 drop")
    start = lab.warm()
    for _ in range(10):
        lab.send("west", 2, 6001) if CONTROL else lab.send("east", 12, 6001, **BACK)
        time.sleep(0.1)
    told = collections.Counter()
    for each in (each for verdict in lab.settled(start) for each in verdict.get("findings", [])):
        told[f"{each['kind']} {each['where']}"] += each["packets"]
    return sum(told.values()) == 10, f"expected 10 packets in findings; came {dict(told)}"


main(scenario)
