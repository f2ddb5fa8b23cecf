"""N2761. Junk that has copies, and that a later hop drops, still overwhelms the verifier, and drops go untold.

Promise 4: "flooding a tap ... hides nothing".

Trigger: for 30 s the first link injects 18,000 small packets a second, each one twice, and the last link drops
them. The function drops 60 of the tenant's packets in the last 20 s. With --control no two junk packets are alike.
"""

# Open: N2761
# Needs: cores
# Shows: by timing

import time

from harness import CONTROL, Cluster, Job, chain, findings, main, network, paced, raw, seconds_of, sh, trickle
from harness import udp_frame


def junk():
    link, head = raw("fw-in"), udp_frame(0, "10.9.0.1", port=9)[:-8]
    for turn in paced(30, 180):
        for serial in range(100 * turn, 100 * turn + 100):
            link.send(head + (serial if CONTROL else serial // 2).to_bytes(8, "big"))


def drop(ns, interface, port):
    sh(f"""nft 'add table bridge deeds; add chain bridge deeds in {{ type filter hook prerouting priority filter; }}
        add rule bridge deeds in iifname {interface} udp dport {port} drop'""", ns)


def test():
    network()
    drop(None, "fw-out", 9)
    drop("fw", "ea", 666)
    cluster = Cluster(chain())
    Job("client", trickle, 80)
    flood = Job(None, junk)
    time.sleep(10)
    dropped = Job("client", trickle, 20, 3, 666).result()
    flood.result()
    ended = time.time()
    while True:
        verdicts = cluster.verdicts(wait=2)
        if time.time() > ended + 40 or any(seconds_of(each["first_time"]) > ended + 2 for each in verdicts):
            break
    found = findings(verdicts)
    told = found.get("drop at fw", 0)
    return told != dropped, (
        f"expected {dropped} drops at fw, and {told} were told; findings {found}; "
        f"{time.time() - ended:.0f} s after the junk; " + sh("grep -o 'cannot catch up\\|overloaded' *.log | uniq"))


main(test)
