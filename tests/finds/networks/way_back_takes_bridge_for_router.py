"""H214. On the way back, a link that is not routed may lower the TTL and rewrite Ethernet addresses, and reads clean.

Promise: networks.md, "On the way back the same links are routed"; witness-guide.md, "Between two taps, frames must
stay as they are, with their Ethernet addresses and TTL"; promise 3.
Trigger: the manual's IPS that "gets only TCP, through a router", on a two-way chain. UDP goes from the firewall to
the edge over a plain bridge. That bridge lowers the TTL of 10 UDP answers by 7, and forges their Ethernet source.
The control does the same to 10 forward packets on the same link.
"""

# Open: H214
# Shows: by timing
import time

from harness import BACK, BOTH_ENDS, CONTROL, findings, main, outcomes, sh, tcp


def scenario(lab):
    lab.end("west", 1)
    lab.end("east", 9)
    lab.two_way("fw", 2, 1, 9)
    lab.two_way("router", 5, 12, 3)
    lab.two_way("ips", 3, 15, 9)
    sh("ip rule add iif a ipproto tcp table 7; ip route add default table 7 via 198.19.100.5 dev b onlink", "fw")
    lab.cluster("w-fw", "w-ips", "tagger2", "exit2")
    lab.apply(lab.chain(lab.function("fw"), lab.function("ips", select=["tcp"], routed=True), **BOTH_ENDS), wait=True)
    lab.traffic("west", 2, 200)
    lab.traffic("east", 12, 200, **BACK)
    lab.traffic("west", 2, 100, 443, make=tcp)
    lab.traffic("east", 13, 100, 443, make=tcp, **BACK)
    lab.rule("iifname { east, fw-b } udp dport 6001 ip ttl set 57 ether saddr set 02:00:00:00:99:99")
    start = lab.warm()
    numbers = []
    for _ in range(10):
        numbers.append(lab.send("west", 2, 6001) if CONTROL else lab.send("east", 12, 6001, **BACK))
        time.sleep(0.2)
    verdicts = lab.settled(start)
    assert all(lab.got[number][0][2][22] <= 57 for number in numbers)
    told = findings(verdicts)
    return sum(told.values()) == 10, f"expected 10 modifications on the link; came {told}, in {outcomes(verdicts)}"


main(scenario)
