"""H211. On a link with a mirror, each deed is counted twice, and a bypass is also told as an injection.

Promise: verdicts.md, "Each deed is counted once ... So no packet is counted twice, unless its address or port was
changed"; promises.md, `told_twice`.
Trigger: the chain has a sensor on a mirror of the link fw>ips. A switch leads 10 packets round the firewall, and
alters 10 others as they leave it. Nothing is injected. The control does not declare the sensor.
"""

# Open: H211
# Shows: by timing
import collections
import time

from harness import CONTROL, firewalls, mac, main, sh


def scenario(lab):
    lab.end("ids", 4)
    firewalls(lab, "w-ids")
    sh("tc filter add dev ips egress prio 20 u32 match u32 0 0 action mirred egress mirror dev ids")
    sensor = [] if CONTROL else [{"name": "ids", "witness": "w-ids", "enters": ["ids:tx"], "mirror": True}]
    lab.apply(lab.chain(lab.function("fw"), *sensor, lab.function("ips")), wait=True)
    lab.traffic("west", 2)
    lab.rule(f"iifname west udp dport 6001 ether daddr set {mac(3)}")
    lab.rule("iifname fw udp dport 6002 @th,64,8 set 0x21")
    start = lab.warm()
    for port in (6001, 6002) * 10:
        lab.send("west", 2, port)
        time.sleep(0.1)
    told = collections.Counter()
    for each in (each for verdict in lab.settled(start) for each in verdict.get("findings", [])):
        told[f"{each['kind']} {each['where']}"] += each["packets"]
    return sum(told.values()) == 20, f"expected 20 packets in findings: 10 rerouted, 10 modified; came {dict(told)}"


main(scenario)
