"""V302. A short queue behind the exit loses packets to the holds for ever, and all reads clean.

That is a stated limit (holding.md). No more may be lost than were held, none may be overtaken, and no link may be
accused.

The receiver sits behind a shaper of 400 Mbit/s with a queue of 2,500 bytes, in a namespace just behind the exit's
point. The client leaves 66 us or more between datagrams, so none need wait there. After 15 s for the tagger to
learn, the loss of the next 15 s is counted.
With --control the chain has `carries = "none"`. With --inside the same shaper is in the function instead, where the
tagger does learn of it.
"""

import sys

from harness import (CLIENT, CLIENT_MAC, CONTROL, CPUS, SERVER, SERVER_MAC, Cluster, Flow, chain, findings, main,
                     namespaces, network, sh, tally, warnings)

SHAPER = "root tbf rate 400mbit burst 2500 limit 2500"


def test():
    network()
    namespaces("home")
    sh(f"""ip address flush dev eth0; ip link set dev eth0 address 02:00:00:00:00:09
        ip link add name last type veth peer name eth0 netns home address {SERVER_MAC}
        ip link add name both up type bridge mcast_snooping 0
        ip link set dev eth0 master both; ip link set dev last master both up""", "server")
    sh(f"ip link set dev eth0 up; ip address add {SERVER}/24 dev eth0; "
       f"ip neighbour add {CLIENT} lladdr {CLIENT_MAC} dev eth0", "home")
    sh(f"tc qdisc add dev eb {SHAPER}", "fw") if "--inside" in sys.argv else sh(f"tc qdisc add dev last {SHAPER}",
                                                                                "server")
    cluster = Cluster(chain(more='carries = "none"' if CONTROL else ""))
    first, later = (Flow(15, -15000, 1150, cpus=CPUS[-1:], target="home").result() for _ in range(2))
    verdicts = cluster.verdicts(wait=2)
    is_unseen = not CONTROL and "--inside" not in sys.argv
    held = cluster.metric("tagger", "tap_delayed_total")
    overtaken = first["overtaken"] + later["overtaken"]
    is_harmed = first["lost"] + later["lost"] > held or bool(findings(verdicts)) if is_unseen else later["lost"] > 0
    return is_harmed or overtaken > 0, (
        f"lost {first['lost']} of {first['sent']} in the first 15 s, "
        f"and {later['lost']} of {later['sent']} in the next; {held} held, {overtaken} overtaken; "
        f"verdicts {tally(verdicts)}, findings {findings(verdicts)}, healthy: {cluster.healthy()}, "
        f"warnings {warnings(cluster)}")


main(test)
