"""H212. Adding an instance turns the congestion losses of that moment into unexplained drops, which page.

Promise: networks.md, "These changes leave no gap", and of a declared queue: "As many of that link's missing packets
... get "congestion": true". It excepts only "a tap's restart or a move to another verifier". Trigger: a declared
tbf queue after the IPS overflows, and a second firewall is listed meanwhile. The control lists none. """

# Open: H212
# Shows: by timing
import re
import time

from harness import CONTROL, findings, firewalls, main, sh


def scenario(lab):
    lab.router("shaper", 5, 9)
    firewalls(lab)
    lab.steer("ips", 5)
    sh("tc qdisc add dev shaper root tbf rate 2mbit burst 1600 limit 20000")

    def chain(*listed):
        return lab.chain(lab.function("fw", *listed), lab.function("ips", queues=["shaper"]), exit_routed=True)

    lab.apply(chain("fw"), wait=True)
    lab.traffic("west", 2)
    start = lab.warm()
    flood = lab.traffic("west", 2, 600, 6001, size=1000)
    time.sleep(4)
    if not CONTROL:
        lab.apply(chain("fw", "fw2"))
    time.sleep(3)
    flood["rate"] = 0
    told = findings(lab.settled(start))
    counted = int(re.search(r"dropped (\d+)", sh("tc -s qdisc show dev shaper root"))[1])
    assert counted > 300
    labelled = told.get("drop ips>exit (congestion)", 0)
    return labelled >= counted - 20, f"expected the queue's {counted} losses as congestion; came {told}"


main(scenario)
