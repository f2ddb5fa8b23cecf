"""N8067. One nearly silent port that cannot be held takes every clean block from its chain's other ports.

Promise: timely coverage. On 144d76e4 this chain is 99% clean, and no packet is lost or overtaken.

A guest sends 2,000 datagrams a second by an ordinary port. The chain's second port has an empty nftables ingress chain,
and one frame every 1.5 s. With --select the chain's `select` leaves that frame out. With --control it sends none.
"""

import sys

from harness import CONTROL, CPUS, Cluster, Flow, chain, main, network, paced, raw, sh, tally, udp_frame, warnings


def test():
    network()
    sh("""ip link add name quiet up master link1 type veth peer name guest; ip link set dev guest up
        nft 'add table netdev t; add chain netdev t c { type filter hook ingress device quiet priority 0; }'""")
    more = 'select = ["udp dst port 5000"]' if "--select" in sys.argv else ""
    cluster = Cluster(chain(["in:rx", "quiet:rx"], more=more))
    flow, line = Flow(15, 2000, cpus=CPUS[-1:]), raw("guest")
    for serial in paced(1 / 1.5, 0 if CONTROL else 16):
        frame = udp_frame(serial, source="192.0.2.9", port=6000)
        line.send(frame[:6] + bytes([2, 0, 0, 0, 0, 9]) + frame[12:])
    seen = flow.result()
    verdicts = tally(cluster.verdicts(wait=2))
    return verdicts.get("clean", 0) < 0.8 * seen["sent"], (
        f"verdicts {verdicts}; {seen['lost']} lost, {seen['overtaken']} overtaken; warnings {warnings(cluster)}")


main(test)
