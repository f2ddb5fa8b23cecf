"""N2321. If its traffic has a VLAN tag, a function's runts still hide any number of its drops.

Promise 4: "A tap's own trouble excuses only what it can explain".

Trigger: as in H402, the function sends 4 frames of 16 bytes a second, and drops a tenth of the packets. The
tenant's frames have a VLAN tag, which the function sends in their bytes, as a guest does. With --control
they have no tag. The runts stay.
"""

# Open: N2321
# Shows: by timing

import time

from harness import CONTROL, Cluster, Job, chain, findings, main, network, paced, raw, sh, sink, tally
from harness import udp_frame

TAG = b"" if CONTROL else bytes.fromhex("81006000")  # VLAN 0, which the server takes with no device for it.


def runts():
    line = raw("eb")
    return sum(line.send(bytes.fromhex("020000000002" "020000000007" "81000001")) > 0 for _ in paced(9.5, 4))


def traffic():
    line = raw("eth0")
    for serial in paced(8, 500):
        frame = udp_frame(serial, more=bytes([serial % 10]))
        line.send(frame[:12] + TAG + frame[12:])


def test():
    network()
    sh("""ethtool -K eb txvlan off
        nft 'add table bridge evil; add chain bridge evil pass { type filter hook forward priority 0; }
        add rule bridge evil pass udp dport 5000 @th,160,8 3 drop'""", "fw")
    cluster = Cluster(chain())
    receiver, blinder = Job("server", sink), Job("fw", runts)
    time.sleep(0.7)
    Job("client", traffic).result()
    sent, got = blinder.result(), receiver.result()
    assert len(got) == 3600, len(got)
    verdicts = cluster.verdicts(wait=3)
    return sum(findings(verdicts).values()) < 400 - 2 * sent - 10, (
        f"400 packets dropped beside {sent} runts: expected findings for nearly all; "
        f"got {findings(verdicts)}, {tally(verdicts)}")


main(test)
