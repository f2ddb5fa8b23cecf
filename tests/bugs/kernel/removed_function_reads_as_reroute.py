"""A function is removed while the chain's server is cut off from the ledgers. The change is saved, and only a second
later is the function unwired. The wiring never skips a function that the settings have, so nothing may read `reroute`.

With --control the server is not cut off.
"""

# Fixed: K28

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from net import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tally, trickle

EDGE, EDGE_GROUP = ("verifier", "tagger", "witness", "exit"), 77


class MarkedCluster(Cluster):
    """The server's nodes run in a group of their own, by which a rule knows their sockets."""

    def start(self, name):
        os.setegid(EDGE_GROUP if name in EDGE else 0)
        super().start(name)
        os.setegid(0)

    def ledger_ports(self):
        pids = [f"pid={node.pid}," for name, node in self.nodes.items() if name.startswith("ledger")]
        lines = [line for line in sh("ss -Hltnp").splitlines() if any(pid in line for pid in pids)]
        return ", ".join(re.search(r":(\d+) ", line)[1] for line in lines)


def test():
    network()
    sh("ip link add name bypass master link1 type veth peer name rejoin; ip link set dev rejoin master link2 up")
    sh(f"""nft 'add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}'
        nft 'add rule ip cut out ct direction original meta skgid {EDGE_GROUP} ct mark set 1'""")
    cluster = MarkedCluster(chain())
    jobs = Job("server", sink), Job("client", trickle, 8)
    time.sleep(2)
    if not CONTROL:
        to_ledgers = f"meta l4proto tcp ct original proto-dst {{ {cluster.ledger_ports()} }}"
        sh(f"nft 'add rule ip cut out ct mark 1 {to_ledgers} drop'")
    # The command waits for the taps, and the operator does not.
    removal = ThreadPoolExecutor().submit(cluster.run, "chain", "remove-function", "web", "fw", check=False)
    while "fw@" in cluster.run("chain", "list").stdout:
        assert not removal.done() or removal.result().returncode != 2
    time.sleep(1)
    sh("ip link set dev fw-in nomaster; ip link set dev bypass up")
    time.sleep(3)
    sh("nft delete table ip cut")
    got, sent = [job.result() for job in jobs]
    verdicts = cluster.verdicts(wait=8)
    assert len(got) > sent / 2 and "settings_changed" in tally(verdicts), tally(verdicts)
    found = findings(verdicts)
    return any(kind.startswith("reroute") for kind in found), f"verdicts {tally(verdicts)}, findings {found}"


main(test)
