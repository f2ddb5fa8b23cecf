"""H413. A tagger at the `tx` point of an ingress shaper's ifb device sends every packet that it holds back to the
sender.

Promise 1: "Packets leave the tagger byte for byte as they came". Promise 4: "ChainWitness's own overload or losses
never read as tampering". docs/kernel-tagger.md, "Where it holds nothing": at "`rx`, where a tc filter or tcx
program redirects the frames ... Use a `tx` point", and "Where a hold would do harm or have no effect, the tagger
holds none of the chain's packets."

Trigger: the client's port is shaped in Linux's usual way, by redirecting what it receives to ifb0. So the tagger's
point is ifb0:tx. With --control the shaper is the same, and the point is the next interface's `tx`. """

# Open: H413
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, trickle


def test():
    network()
    sh(
        """ip link add name ifb0 up type ifb; tc qdisc add dev ifb0 root tbf rate 1gbit burst 1mb limit 10mb; tc qdisc add dev in clsact
        tc filter add dev in ingress prio 10 protocol all u32 match u32 0 0 action mirred egress redirect dev ifb0"""  # noqa: E501
    )
    cluster = Cluster(chain(tagger="fw-in:tx" if CONTROL else "ifb0:tx"))
    receiver = Job("server", sink)
    time.sleep(0.3)
    sent, got = Job("client", trickle, 10).result(), len(receiver.result())
    returned = int(sh("cat /sys/class/net/eth0/statistics/rx_packets", "client"))
    verdicts = cluster.verdicts(wait=2)
    return (
        got != sent or bool(findings(verdicts)),
        (
            f"expected all {sent} packets to arrive, with no finding; {sent - got} were lost, {returned} came back to"
            f" the client, findings {findings(verdicts)}, status healthy: {cluster.healthy()}"
        ),
    )


main(test)
