"""N2303. Deeds on the link that leaves a NAT with a selector are told at a link which the packets never took.

Promise: the brief, a tenant is told "with the hop and the connection"; promises.md, the true kind and hop are stated
or in the `or` list.
Trigger: a NAT gets the packets from 192.0.2.0/24, as its `select` says. Five packets are each sent twice, and the
link nat>exit drops one copy of each. The control declares no `select`.
"""

# Open: N2303
# Shows: by timing
import time

from harness import CONTROL, findings, frame, main, sh, udp


def scenario(lab):
    lab.end("west", 1)
    lab.end("east", 9)
    lab.router("fw", 2, 3)
    lab.router("nat", 3, 9)
    sh(
        """nft 'add table ip t; add chain ip t out { type nat hook postrouting priority 100; }'
           nft add rule ip t out ip saddr 192.0.2.0/24 snat to 203.0.113.1""",
        "nat",
    )
    lab.cluster("w-fw", "w-nat")
    nat = lab.function("nat", allow=["nat"], **({} if CONTROL else {"select": ["src net 192.0.2.0/24"]}))
    lab.apply(lab.chain(lab.function("fw"), nat), wait=True)
    lab.traffic("west", 2, 200)
    lab.rule("iifname nat udp dport 6001 numgen inc mod 2 0 drop")
    start = lab.warm()
    for number in range(5):
        for _ in range(2):
            lab.sockets["west"].send(frame(2, 1, udp(b"retry", 10000 + number, 6001)))
            time.sleep(0.1)
    verdicts = lab.settled(start)
    told = [each for verdict in verdicts for each in verdict.get("findings", [])]
    assert sum(each["packets"] for each in told) == 5, told
    others = {str(each.get("or")) for each in told}
    right = all("nat>exit" in f"{each['where']} {each.get('or')}" for each in told)
    return right, f"expected 5 of drop nat>exit; came {findings(verdicts)}, with these under `or`: {others}"


main(scenario)
