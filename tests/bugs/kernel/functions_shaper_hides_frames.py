"""The function, a container, shapes what it sends on an ifb device of its own, and takes that shaper's filter off while
frames wait in it. With --nft the filter is a `fwd` rule of nftables, and stays. Every datagram passes the function and
arrives, so there may be no finding.

With --control the filter is tc's, and stays.
"""

# Fixed: N961 --nft

import sys
import time

from net import CONTROL, Cluster, Job, chain, main, network, sh, sink, suspicions, tally, trickle
from net import skip_unless_ifb_hides_frames

NFT = "--nft" in sys.argv and not CONTROL


def test():
    if NFT:
        skip_unless_ifb_hides_frames()
    network()
    sh("ip link add name slow up type ifb; tc qdisc add dev slow root tbf rate 190kbit burst 2k limit 100k", "fw")
    if NFT:
        sh("nft 'table netdev t { chain c { type filter hook egress device eb priority 0; fwd to slow; }; }'", "fw")
    else:
        sh("tc qdisc add dev eb clsact", "fw")
        sh("tc filter add dev eb egress prio 10 u32 match u32 0 0 action mirred egress redirect dev slow", "fw")
    cluster = Cluster(chain(function="may_drop = true"))
    jobs = Job("server", sink), Job("client", trickle, 5)
    time.sleep(3)
    if not CONTROL and not NFT:
        sh("tc filter del dev eb egress", "fw")
    got, sent = [job.result() for job in jobs]
    assert len(got) == len(set(got)) > sent / 2, (len(got), sent)
    verdicts = cluster.verdicts()
    assert verdicts, "no verdicts"
    found = suspicions(verdicts)
    return bool(found), f"{len(got)} of {sent} delivered; verdicts {tally(verdicts)}, findings {found}"


main(test)
