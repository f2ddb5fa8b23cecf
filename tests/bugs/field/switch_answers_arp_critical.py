"""V913. The switch answers ARP for a guest, as OVN does, here by a Linux bridge's `neigh_suppress`. The function is a
bridge, so no point has a `mac`.

The link is `switched`. Its answer is a critical `inject`, and the question a `drop`. Right: no critical incident.
Control: the switch floods the question.
"""

from harness import BRIDGED, MAC, beside_traffic, cluster, main, network, observe, sh, sink, trickle
from testbed.script import CONTROL

GUEST = "192.0.2.77"


def check():
    network("bridge")
    sh(f"ip address add {GUEST}/24 dev eth0", "server")
    sh(f"""ip address add 192.0.2.250/24 dev link1; ip neighbour add {GUEST} lladdr {MAC['server']} dev link1
        bridge fdb replace {MAC['server']} dev fw-in master static
        ip link set dev fw-in type bridge_slave neigh_suppress {'off' if CONTROL else 'on'}""")
    cluster(BRIDGED, "switched = true")
    got, sent = beside_traffic(("server", sink, 5001), ("client", trickle, 2, GUEST, 5001, 10))
    assert len(got) == sent, f"{len(got)} of {sent} arrived"
    seen = observe()
    return seen.is_critical, f"all {sent} arrived, so expected no critical incident; {seen}"


main(check)
