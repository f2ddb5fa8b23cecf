"""N2302. On a link with two mirrors, each deed is still counted twice.

Promise: verdicts.md, "Each deed is counted once"; networks.md, "A deed that is done before the copy is made ... is
counted once, and the other is a sequel."
Trigger: two sensors get copies of the link fw>ips. As packets leave the firewall, a switch drops 10 and alters 10.
The control declares only one of the sensors.
"""

# Open: N2302
# Shows: by timing
import collections
import time

from harness import CONTROL, firewalls, main, sh


def scenario(lab):
    lab.end("ids", 4)
    lab.end("rec", 5)
    firewalls(lab, "w-ids", "w-rec")
    sh(
        "tc filter add dev ips egress prio 20 u32 match u32 0 0"
        " action mirred egress mirror dev ids action mirred egress mirror dev rec"
    )
    sensors = [
        {"name": name, "witness": f"w-{name}", "enters": [f"{name}:tx"], "mirror": True}
        for name in (["ids"] if CONTROL else ["ids", "rec"])
    ]
    lab.apply(lab.chain(lab.function("fw"), *sensors, lab.function("ips")), wait=True)
    lab.traffic("west", 2, 200)
    lab.rule("iifname fw udp dport 6001 drop")
    lab.rule("iifname fw udp dport 6002 @th,64,8 set 0x21")
    start = lab.warm()
    for port in (6001, 6002) * 10:
        lab.send("west", 2, port)
        time.sleep(0.1)
    told = collections.Counter()
    for each in (each for verdict in lab.settled(start) for each in verdict.get("findings", [])):
        told[f"{each['kind']} {each['where']}"] += each["packets"]
    return sum(told.values()) == 20, f"expected 20 packets in findings: 10 dropped, 10 modified; came {dict(told)}"


main(scenario)
