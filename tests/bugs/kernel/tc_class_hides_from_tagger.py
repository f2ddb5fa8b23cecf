"""Frames that a tc filter has put in class :c302 pass a kernel tagger unlogged, and read as a link's injection."""
# Fixed: N340

import net


def test():
    net.network()
    minor = "c301" if net.CONTROL else "c302"
    net.sh(
        "tc qdisc add dev eth0 clsact; tc filter add dev eth0 egress protocol ip u32"
        f" match ip dport 5001 0xffff flowid 1:{minor}",
        "client",
    )
    cluster = net.Cluster(net.chain())
    sinks = [net.start_sink(port) for port in (5000, 5001)]
    senders = [net.Job("client", net.trickle, 4, 500, 5000), net.Job("client", net.trickle, 4, 50, 5001)]
    sent, got = [job.result() for job in senders], [len(job.result()) for job in sinks]
    verdicts = cluster.verdicts()
    found = net.findings(verdicts)
    return bool(found), f"sent {sent}, delivered {got}, findings {found}, packets {net.tally(verdicts)}"


net.main(test)
