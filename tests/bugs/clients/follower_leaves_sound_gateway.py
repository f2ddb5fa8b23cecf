"""A pager is on a sound gateway. One of its tenant's chains is behind, and the other gateway lacks one link.

Once the pager has tried that gateway, a packet of a healthy chain is altered. The pager must not stay where it cannot
read that. With --new-chain the chain that is behind was never heard of. Control: no link is cut. Needs nft.
"""

# Fixed: N935 --new-chain

import sys
import time

from cuts import GROUP, filter_output, leader_port, part_leaders, restart_in_group
from harness import API, CONTROL, MODIFY, lines_of, main, packet, read_all, send, wait_for
from sockets import is_connected
from two_taggers import add_other_chain


def body(cluster):
    restart_in_group(cluster, "gateway-1", GROUP)
    cluster.wait_healthy()
    part_leaders(cluster)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    if "--new-chain" in sys.argv:
        cluster.kill("tagger-2")
    add_other_chain(cluster)
    time.sleep(5)
    rule = "" if CONTROL else f"meta skgid {GROUP} tcp dport {leader_port(1)} drop"
    filter_output(rule)
    cluster.kill("tagger-2")
    time.sleep(2)
    words = ["incidents", "--follow", "--json", "--type", "tampering", "--cursor-file", cluster.path("place")]
    pager = cluster.spawn(token, *words, ports=API[::-1])
    out = lines_of(pager.stdout)
    wait_for(lambda: is_connected(pager, API[0]), 20, "a move")
    send(lambda n: packet(100, n, act=MODIFY * (n == 10)), 100, 1)
    wait_for(lambda: read_all(token, "/v1/incidents?type=tampering", "incidents", API[1]), 20, "the tampering")
    time.sleep(3)
    return not out, f"the other gateway has the tampering, and the pager has printed {len(out)}"


main(body, ledgers=5)
