"""The exit's interface is shaped on an ifb device in the classic way: a `mirred` filter of priority 10 under the root
qdisc. Every datagram arrives once, so there may be no finding.

With --control the same filter is under clsact.
"""

# Fixed: N960

from net import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tally, trickle


def test():
    network()
    sh(f"""ip link add name shaper up type ifb; tc qdisc add dev shaper root tbf rate 100mbit burst 64k latency 50ms
        tc qdisc add dev out clsact; tc qdisc add dev out root handle 1: htb
        tc filter add dev out {'egress' if CONTROL else 'parent 1:'} prio 10 protocol ip u32 match u32 0 0 \
          action mirred egress redirect dev shaper""")
    cluster = Cluster(chain())
    got, sent = [job.result() for job in (Job("server", sink), Job("client", trickle, 4))]
    assert len(got) == len(set(got)) > sent / 2, (len(got), sent)
    verdicts = cluster.verdicts()
    assert verdicts, "no verdicts"
    found = findings(verdicts)
    return bool(found), f"{len(got)} of {sent} delivered once; verdicts {tally(verdicts)}, findings {found}"


main(test)
