"""V712. A report's `permissions_at_start` has "what the functions and links might do" (export.md, Monthly reports).

A chain is added with a queue declared on its last link. That link may then set the congestion mark, which is otherwise
a `modify` (networks.md, Congestion), and it does so to every packet. The fault stands if there is no finding, and yet
no queue is named in the signed report, the tenant's `/v1/chains`, its incidents or its trail. Needs `nft`.

Control: no queue is declared. The same marks are then findings.
"""

# Open: V712
# Shows: by timing

import json
import time

from harness import CONTROL, chain, frames, main, paced, shell, writer

RULES = "table bridge marks { chain marks { type filter hook forward priority 0; oifname out1 ip ecn set ce; }; }"


def scene(cluster):
    cluster.apply(chain(function="" if CONTROL else 'queues = ["out1"]'), "--wait")
    shell("nft", "-f", "-", text=RULES)
    time.sleep(4)
    line = writer("gen1")
    for serial in paced(200, 6):
        line.send(frames.udp(4000, b"number %d" % serial, ident=serial, tos=2))
    time.sleep(2)
    cluster.settle()
    report = cluster.report()[0]
    assert report["sum"]["total"]["packets"] == 1200, report["sum"]
    shown = json.dumps([report, cluster.get("/v1/chains"), cluster.lines("incidents", "--all"),
                        cluster.get("/v1/audit")])
    found = report["sum"]["found"]["modify"]
    return found == 0 and "queue" not in shown, (
        f"the link marked 1200 packets, of which {found} were findings and {report['sum']['total']['clean']} clean; "
        "the report's "
        f"permissions are {report['permissions_at_start']}, and a queue is "
        f"{'' if 'queue' in shown else 'not '}named to the tenant"
    )


main(scene)
