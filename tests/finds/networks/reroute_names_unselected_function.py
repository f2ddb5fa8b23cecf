"""H216. Findings beside a selective function name it, though the packet must not cross it.

Promise: verdicts.md, a reroute's `where` is "The functions skipped"; promises.md, promise 4 is broken when a deed's
"true kind and hop are neither stated nor in the finding's `or` list".
Trigger: fw > proxy (select = ["tcp"]) > ips. A switch leads 5 UDP packets round the firewall, and injects 5 on the
link fw>ips, the only one by which UDP reaches the IPS. The control leaves the proxy out of the chain.
"""

# Open: H216
# Shows: by timing
import time

from harness import CONTROL, firewalls, mac, main


def scenario(lab):
    lab.router("proxy", 7, 3)
    lab.end("stranger", 20)
    firewalls(lab, "w-proxy")
    proxy = [] if CONTROL else [lab.function("proxy", select=["tcp"])]
    lab.apply(lab.chain(lab.function("fw"), *proxy, lab.function("ips")), wait=True)
    lab.traffic("west", 2)
    lab.rule(f"iifname west udp dport 6001 ether daddr set {mac(3)}")
    start = lab.warm()
    for _ in range(5):
        lab.send("west", 2, 6001)
        lab.send("stranger", 3, 6002)
        time.sleep(0.2)
    found = [each for verdict in lab.settled(start) for each in verdict.get("findings", [])]
    truth = {6001: ("reroute", "fw"), 6002: ("inject", "fw>ips")}

    def readings(each):
        return [(reading["kind"], reading["where"]) for reading in [each, *each.get("or", [])]]

    right = sum(truth.get(each.get("dest_port")) in readings(each) for each in found)
    return (
        right == 10,
        (
            f"expected 10 findings with {list(truth.values())}, stated or under `or`; came {right}, "
            f"of {sorted({readings(each)[0] for each in found})}"
        ),
    )


main(scenario)
