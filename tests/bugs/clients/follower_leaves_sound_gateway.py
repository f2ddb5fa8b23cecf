"""A pager is on a sound gateway. One of its tenant's chains is behind, and the other gateway lacks one link.

Once the pager has tried that gateway, a packet of a healthy chain is altered. The pager must not stay where it cannot
read that. With --new-chain the chain that is behind was never heard of. Control: no link is cut. Needs nft.
"""

# Fixed: N935 --new-chain

import os
import subprocess
import sys
import time
import urllib.request

from harness import API, CONTROL, MODIFY, lines_of, main, packet, read_all, send, wait_for
from sockets import is_connected
from two_taggers import add_other_chain

GROUP = 4321


def leader_port(group):
    for port in range(7500, 7515, 3):
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{port + 1}/metrics").read().decode()
        if f'chainwitness_replica_leading{{group="{group}"}} 1' in metrics:
            return port


def body(cluster):
    cluster.kill("gateway-1")
    os.setegid(GROUP)  # So that the filter can tell its sockets from the others.
    cluster.start("gateway-1")
    os.setegid(0)
    cluster.wait_healthy()
    for _ in range(10):
        if leader_port(0) != leader_port(1):
            break
        node = f"ledger-{(leader_port(0) - 7500) // 3 + 1}"
        cluster.kill(node)
        time.sleep(3)
        cluster.start(node)
        cluster.wait_healthy()
    assert leader_port(0) != leader_port(1)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    if "--new-chain" in sys.argv:
        cluster.kill("tagger-2")
    add_other_chain(cluster)
    time.sleep(5)
    rule = "" if CONTROL else f"meta skgid {GROUP} tcp dport {leader_port(1)} drop"
    rules = f"table inet cut {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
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
