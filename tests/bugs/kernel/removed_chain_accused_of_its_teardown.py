"""A chain is removed while its server is cut off from the ledgers for 4 s. The function is taken down a second after
the command has succeeded, if it does. Nothing was lost while the chain existed, so it may have no finding.
With --pause NODES (such as tagger,witness) those nodes are paused instead.

With --control there is no fault.
"""

# Fixed: N964
# Fixed: N964 --pause tagger,exit

import os
import re
import signal
import sys
import threading
import time

from net import CONTROL, Cluster, Job, chain, findings, main, network, sh, sink, tally, trickle

EDGE, EDGE_GROUP = ("verifier", "tagger", "witness", "exit"), 77
PAUSED = sys.argv[sys.argv.index("--pause") + 1].split(",") if "--pause" in sys.argv and not CONTROL else []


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


def heal(cluster):
    sh("nft delete table ip cut")
    for name in PAUSED:
        cluster.nodes[name].send_signal(signal.SIGCONT)


def test():
    network()
    sh(f"""nft 'add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }}'
        nft 'add rule ip cut out ct direction original meta skgid {EDGE_GROUP} ct mark set 1'""")
    cluster = MarkedCluster(chain())
    jobs = Job("server", sink), Job("client", trickle, 11)
    time.sleep(2)
    for name in PAUSED:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    if not CONTROL and not PAUSED:
        to_ledgers = f"meta l4proto tcp ct original proto-dst {{ {cluster.ledger_ports()} }}"
        sh(f"nft 'add rule ip cut out ct mark 1 {to_ledgers} drop'")
    healing = threading.Timer(4, heal, [cluster])
    healing.start()
    removal = cluster.run("chain", "remove", "web", check=False)
    if removal.returncode == 0:
        time.sleep(1)
        sh("ip link set dev fw-in nomaster")
    else:
        assert "not in effect" in removal.stderr and "tagger" in removal.stderr, removal.stderr
    healing.join()
    got, _ = [job.result() for job in jobs]
    verdicts = cluster.verdicts(wait=8)
    assert len(got) > 1000 and verdicts, (len(got), tally(verdicts))
    found = findings(verdicts)
    return bool(found), f"the command exited {removal.returncode}; verdicts {tally(verdicts)}, findings {found}"


main(test)
