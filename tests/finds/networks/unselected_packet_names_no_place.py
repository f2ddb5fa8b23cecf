"""H210. A packet that a link leads into a function which must not get it is a `reroute` whose `where` is empty.

Promise 4, in promises.md: broken when a deed's "true kind and hop are neither stated nor in the finding's `or` list";
networks.md: other packets "Must go past it to the next stage".
Trigger: the IPS has select = ["tcp"] and may drop. A switch leads 10 UDP packets into it, and it discards them.
In the control the switch drops the same packets itself.
"""

# Open: H210
# Shows: by timing
import time

from harness import CONTROL, firewalls, mac, main, sh


def scenario(lab):
    firewalls(lab)
    sh("ip route add default via 198.19.100.9 dev a onlink table 7; ip rule add ipproto udp table 7", "fw")
    sh(
        (
            "nft 'add table ip f; add chain ip f c { type filter hook forward priority 0; }; add rule ip f c ip"
            " protocol udp drop'"
        ),
        "ips",
    )
    lab.apply(lab.chain(lab.function("fw"), lab.function("ips", select=["tcp"], may_drop=True)), wait=True)
    lab.traffic("west", 2)
    lab.rule("iifname fw udp dport 6001 " + ("drop" if CONTROL else f"ether daddr set {mac(3)}"))
    start = lab.warm()
    for _ in range(10):
        lab.send("west", 2, 6001)
        time.sleep(0.3)
    found = [each for verdict in lab.settled(start) for each in verdict.get("findings", [])]
    assert len(lab.lost(6001)) == 10
    told = sorted({(each["kind"], each["where"]) for each in found})
    right = sum(each["packets"] for each in found) == 10 and all(each["where"] for each in found)
    summaries = [each["summary"] for each in lab.incidents() if each["type"] == "tampering"]
    return (
        right,
        (
            f"expected 10 packets' findings, each with its place; came {sum(each['packets'] for each in found)}, as"
            f" {told}; {summaries}"
        ),
    )


main(scenario)
