"""On the build before N1034's mend ($CHAINWITNESS_OLD), a backup is restored while a tap is down, and a chain is added
before the tap returns, while one ledger node is down too. A packet is altered. Then all nodes are upgraded, and that
ledger node, which applies the old command by the new rule, comes to lead.

The tampered verdict must still be there. Control: the tap returns before the chain is added.
"""

import os
import re
import time

import harness
from harness import CONTROL, MODIFY, get, main, packet, request, send, wait_for
from restores import LEDGERS, back_up

NEW, harness.PROGRAM = harness.PROGRAM, os.environ["CHAINWITNESS_OLD"]
SEARCH = "/v1/chains/web/verdicts?verdict=tampered"


def body(cluster):
    def ids():
        return [chain["id"] for chain in get(token, "/v1/chains")["chains"]]

    token = cluster.add_tenant("a")
    time.sleep(3)
    back_up(cluster)
    for node in [*LEDGERS, "witness-1"]:
        cluster.kill(node)
    cluster.run("restore", cluster.path("monday.cwb"))
    for node in LEDGERS + ["witness-1"] * CONTROL:
        cluster.start(node)
    time.sleep(8)
    cluster.kill("ledger-1")
    time.sleep(3)
    cluster.add_chain("a", "web", 100)
    if not CONTROL:
        cluster.start("witness-1")
    time.sleep(4)
    send(lambda n: packet(100, n, act=MODIFY * (n == 200)), 100, 3)
    wait_for(lambda: get(token, SEARCH)["verdicts"], 10, "the finding")
    before = ids()
    harness.PROGRAM = NEW
    for node in sorted(cluster.nodes, key=lambda name: name not in LEDGERS):
        cluster.nodes[node].terminate()
        cluster.nodes[node].wait()
        cluster.start(node)
        time.sleep(2 * (node in LEDGERS))
    for _ in range(8):
        time.sleep(3)
        leader = re.search(r"controller on (\S+);", cluster.run("status"))[1]
        if leader == "ledger-1":
            break
        cluster.nodes[leader].terminate()
        cluster.nodes[leader].wait()
        time.sleep(1)
        cluster.start(leader)
    assert leader == "ledger-1"
    time.sleep(8)
    answer = request(token, SEARCH).read().decode()
    return '"tampered"' not in answer, f"the chain's id was {before}, and is {ids()}; the search: {answer[:200]}"


main(body, gateways=1)
