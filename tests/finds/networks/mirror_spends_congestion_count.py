"""N2305. With a mirror behind a declared queue, many of the queue's own losses read as unexplained drops, which page.

Promise: networks.md, of a declared queue: "As many of that link's missing packets ... get "congestion": true"; the
brief, real losses are "labelled congestion where a queue explains them".
Trigger: a declared tbf queue after the firewall overflows, and a sensor gets copies of what it lets through to the
IPS. The control does not declare the sensor.
"""

# Open: N2305
# Shows: by timing
import re
import time

from harness import CONTROL, firewalls, main, sh


def scenario(lab):
    lab.end("ids", 4)
    lab.router("shaper", 5, 3)
    firewalls(lab, "w-ids")
    lab.steer("fw", 5)
    sh("tc qdisc add dev shaper root tbf rate 2mbit burst 1600 limit 20000")
    sh("tc filter add dev ips egress prio 20 u32 match u32 0 0 action mirred egress mirror dev ids")
    sensor = [] if CONTROL else [{"name": "ids", "witness": "w-ids", "enters": ["ids:tx"], "mirror": True}]
    lab.apply(lab.chain(lab.function("fw", queues=["shaper"]), *sensor, lab.function("ips", routed=True)), wait=True)
    lab.traffic("west", 2, 200)
    start = lab.warm()
    flood = lab.traffic("west", 2, 600, 6001, size=1000)
    time.sleep(5)
    flood["rate"] = 0
    told = [each for verdict in lab.settled(start) for each in verdict.get("findings", [])]
    counted = int(re.search(r"dropped (\d+)", sh("tc -s qdisc show dev shaper root"))[1])
    assert counted > 300
    unexplained = [each for each in told if not each.get("congestion")]
    packets, sequels = (sum(each.get(key, 0) for each in unexplained) for key in ("packets", "sequels"))
    line = f"expected the queue's {counted} losses as congestion; {packets} drops and {sequels} sequels are unexplained"
    return packets + sequels <= 20, line


main(scenario)
