"""One ifb device caps what two interfaces send, through `mirred` filters under their root qdiscs. One is a bridge,
and has UDP shaped. The other is its port, the exit's point, and has only TCP shaped.
Every datagram arrives once, so there may be no finding, and no tap may be blind.

With --control the port has a shaper of its own.
"""

# Fixed: N1062

from net import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tally, trickle


def test():
    network()
    redirect = "action mirred egress redirect dev"
    sh(f"""ip link add name shaper up type ifb; ip link add name second up type ifb
        tc qdisc add dev fw-out clsact; tc filter add dev fw-out ingress prio 10 u32 match u32 0 0 {redirect} link2
        tc qdisc add dev link2 root handle 1: htb; tc qdisc add dev out root handle 1: htb
        ip link set dev fw-out nomaster
        tc filter add dev link2 parent 1: prio 10 protocol ip u32 match ip protocol 17 0xff {redirect} shaper
        tc filter add dev out parent 1: prio 10 protocol ip u32 match ip protocol 6 0xff \
          {redirect} {'second' if CONTROL else 'shaper'}""")
    cluster = Cluster(chain())
    got, sent = [job.result() for job in (Job("server", sink), Job("client", trickle, 4))]
    assert len(got) == len(set(got)) > sent / 2, (len(got), sent)
    verdicts = cluster.verdicts()
    assert verdicts, "no verdicts"
    found = findings(verdicts)
    stands = bool(found) or tally(verdicts).get("tap_blind", 0) > 0
    return stands, f"{len(got)} of {sent} delivered once; verdicts {tally(verdicts)}, findings {found}"


main(test)
