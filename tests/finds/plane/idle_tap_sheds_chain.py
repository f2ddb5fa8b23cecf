"""N2762. A tap that is nine tenths idle says that it is overloaded and sheds its chain, so drops go untold.

docs/reference/operations.md: only "A server that gets more packets than it can watch" sheds.

Trigger: the chain carries 40,000 packets a second, and its function drops 3 of them a second. The verifier is paused
again and again, since one long pause shows it only in most runs. With --control it is not paused.
"""

# Open: N2762
# Needs: cores
# Shows: by timing

import os
import signal
import time

from harness import CONTROL, PORTS, Cluster, Job, chain, findings, main, network, paced, raw, seconds_of, sh, trickle
from harness import udp_frame


def traffic():
    client, head = raw("eth0"), udp_frame(0)[:-8]
    for turn in paced(28, 1000):
        for serial in range(40 * turn, 40 * turn + 40):
            client.send(head + serial.to_bytes(8, "big"))


def cpu_seconds(process):
    with open(f"/proc/{process.pid}/stat") as file:
        return sum(map(int, file.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def test():
    network()
    sh("""nft 'add table bridge deeds; add chain bridge deeds in { type filter hook prerouting priority filter; }
        add rule bridge deeds in udp dport 666 drop'""", "fw")
    cluster = Cluster(chain())
    load = Job("client", traffic)
    time.sleep(3)
    before = {tap: cpu_seconds(cluster.nodes[tap]) for tap in PORTS}
    victims = Job("client", trickle, 24, 3, 666)
    for pause in [] if CONTROL else [0.2, 0.35, 0.5, 2] * 7:
        cluster.nodes["verifier"].send_signal(signal.SIGSTOP)
        time.sleep(pause)
        cluster.nodes["verifier"].send_signal(signal.SIGCONT)
        time.sleep(0.2 if pause == 2 else 0.02)
    dropped = victims.result()
    busiest = max(cpu_seconds(cluster.nodes[tap]) - before[tap] for tap in PORTS) / 24
    shed = sh("grep -l overloaded tagger.log witness.log exit.log", check=False).split()
    load.result()
    ended = time.time()
    Job("client", trickle, 40)
    while True:
        verdicts = cluster.verdicts(wait=2)
        if time.time() > ended + 30 or any(seconds_of(each["first_time"]) > ended + 1 for each in verdicts):
            break
    told = findings(verdicts).get("drop at fw", 0)
    return bool(shed), (
        f"expected no tap to shed, and these did: {shed}; the busiest used {busiest:.0%} of a core; "
        f"{told} of {dropped} drops were told")


main(test)
