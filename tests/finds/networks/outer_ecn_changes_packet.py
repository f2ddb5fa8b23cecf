"""H215. By marking a tunnel's outer header, a link turns the tenant's ECT(0) into ECT(1), and that reads clean.

Promise: verdicts.md, `modify` is "on a link any change to the envelope", which holds "DSCP and ECN"; promise 3.
Trigger: the exit watches a VXLAN point. An underlay switch sets ECT(1) in the outer header of 10 datagrams, and
Linux's VXLAN device copies that into the packets, as RFC 6040 says. No queue does this: it is no congestion mark.
In the control the switch makes the same change in the inner header.
"""

# Open: H215
# Shows: by timing
import time

from harness import CONTROL, findings, mac, main, outcomes, sh

OUTER = "02:00:00:00:01:02"


def scenario(lab):
    lab.end("west", 1)
    lab.host("far")
    lab.host("wire")
    sh(
        f"""ip link add name u0 mtu 9000 up type veth peer name p0 mtu 9000 netns wire
           ip link add name u1 mtu 9000 up type veth peer name p1 mtu 9000 netns wire
           ip link add name tep mtu 9000 up type veth peer name u mtu 9000 address {OUTER} netns far
           tc qdisc add dev tep clsact
           ip link add br1 up type bridge mcast_snooping 0; ip link set u1 master br1; ip link set tep master br1
           ip address add 10.0.0.4/24 dev u0; ip neigh add 10.0.0.5 lladdr {OUTER} dev u0
           ip link add vx0 mtu 1500 master br0 up type vxlan id 100 local 10.0.0.4 remote 10.0.0.5 dstport 4789 nolearning
           bridge fdb replace {mac(9)} dev vx0 master static"""  # noqa: E501
    )
    sh(
        """ip link add br0 up type bridge mcast_snooping 0; ip link set p0 master br0 up; ip link set p1 master br0 up
          nft 'add table bridge deeds; add chain bridge deeds in { type filter hook prerouting priority filter; }'""",
        "wire",
    )
    sh(
        """ip link set dev u up; ip address add 10.0.0.5/24 dev u
          ip link add name a mtu 1500 up type vxlan id 100 local 10.0.0.5 remote 10.0.0.4 dstport 4789 nolearning""",
        "far",
    )
    lab.listen("far")
    lab.cluster()
    lab.apply(lab.chain(exit_at=[f"tep:tx:4789 from 10.0.0.4 to 10.0.0.5 mac {OUTER}"]), wait=True)
    lab.traffic("west", 9)
    if CONTROL:
        lab.rule("iifname west udp dport 6001 ip ecn set 1")
    else:
        sh("nft 'add rule bridge deeds in udp dport 4789 @th,416,16 6001 ip ecn set 1'", "wire")
    start = lab.warm()
    numbers = []
    for _ in range(10):
        numbers.append(lab.send("west", 9, 6001, tos=2))
        time.sleep(0.2)
    verdicts = lab.settled(start)
    assert all(lab.got[number][0][2][15] == 1 for number in numbers)
    told = findings(verdicts)
    return (
        sum(told.values()) == 10,
        f"expected 10 modifications, since 10 packets arrived changed; came {told}, in {outcomes(verdicts)}",
    )


main(scenario)
