"""V306. A point at which the tagger must hold nothing has its frames held all the same, if the chain has another point.

Promise: "A spell begins only where all that is at the point is known to be harmless ... Elsewhere the tagger holds
none of the chain's packets" (holding.md). Packets are never lost, reordered or sent elsewhere.

Two clients enter one chain, at two points. The first is an ordinary veth. The second point is of a kind that the manual
lists: --kind rps (the default)  the `rx` of an interface with several queues and RPS, as a server's uplink has
  --kind ifb                the `tx` of an ingress shaper's ifb device
Neither sender changes its CPU, and there is no fault. With --control the first client is silent.
"""

from harness import (CLIENT, CLIENT_MAC, CONTROL, CPUS, SERVER, SERVER_MAC, Cluster, Flow, chain, findings, main,
                     namespaces, option, sh, tally, warnings, wire)

KIND, SHARED, OTHER = option("kind", "rps"), CPUS[-1], CPUS[-2]


def layout():
    """Returns the tagger's points."""
    namespaces("client", "second", "server")
    sh("ip link add name link up type bridge mcast_snooping 0")
    wire("in", "client", "eth0", "link", CLIENT_MAC)
    wire("out", "server", "eth0", "link", SERVER_MAC)
    sh("""ip link add name in2 numrxqueues 2 numtxqueues 2 type veth \
            peer name eth0 netns second address 02:00:00:00:00:03
        ip link set dev in2 master link up; ip -n second link set dev eth0 up""")
    for space, address in (("client", CLIENT), ("second", "192.0.2.3")):
        sh(f"ip address add {address}/24 dev eth0; ip neighbour add {SERVER} lladdr {SERVER_MAC} dev eth0", space)
    sh(f"ip address add {SERVER}/24 dev eth0", "server")
    sh(f"bridge fdb replace {SERVER_MAC} dev out master static")
    if KIND == "rps":
        mask = f"{1 << SHARED:x}"
        mask = ",".join(reversed([mask[max(0, end - 8):end] for end in range(len(mask), 0, -8)]))
        sh(f"for queue in /sys/class/net/in2/queues/rx-*; do echo {mask} > $queue/rps_cpus; done")
        return ["in:rx", "in2:rx"]
    sh("""ip link add name near up type bridge mcast_snooping 0; ip link set dev in master near
        ip link add name patch up master near type veth peer name patched; ip link set dev patched master link up
        bridge link set dev patched flood off
        ip link add name shaper up type ifb; tc qdisc add dev in2 clsact
        tc filter add dev in2 ingress prio 10 u32 match u32 0 0 action mirred egress redirect dev shaper""")
    return ["patch:tx", "shaper:tx"]


def test():
    cluster = Cluster(chain(layout(), enters=None))
    seconds = option("seconds", 20)
    first = None if CONTROL else Flow(seconds, 5000, cpus=[SHARED])
    second = Flow(seconds, option("rate", 20000 if KIND == "rps" else 2000), port=5001, source="second",
                  cpus=[OTHER if KIND == "rps" else SHARED]).result()
    first = first and first.result()
    verdicts = cluster.verdicts(wait=4)
    return second["lost"] + second["overtaken"] > 0, (
        f"of the second client's {second['sent']} datagrams, {second['lost']} were lost and "
        f"{second['overtaken']} overtaken; "
        f"findings {findings(verdicts)}, verdicts {tally(verdicts)}, the tagger's warnings {warnings(cluster)[:2]}")


main(test)
