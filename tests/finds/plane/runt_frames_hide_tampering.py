"""H402. A function that sends a few 16-byte frames a second blinds its witness, and then drops packets with no
finding.

Promise 4: "A tap's own trouble excuses only what it can explain: its own time, its own chains where it knows them,
and a proven upper bound on the packets that it lost (no bound while it is dead)."

Trigger: the function, which has no permission, sends 4 frames a second that end inside a VLAN tag. Linux counts
them on the veth, and discards them before tc. Meanwhile it drops a tenth of the packets. With --control it sends no
such frames. """

# Open: H402
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, Cluster, Job, chain, findings, main, network, paced, raw, sh, sink, tally, udp_frame


def runts(seconds):
    line, sent = raw("eb"), 0
    for _ in paced(seconds, 0 if CONTROL else 4):
        sent += line.send(bytes.fromhex("02000000000202000000000781000001")) > 0
    return sent


def traffic():
    line = raw("eth0")
    for serial in paced(8, 500):
        line.send(udp_frame(serial, more=bytes([serial % 10])))


def test():
    network()
    sh(
        """nft 'add table bridge evil; add chain bridge evil pass { type filter hook forward priority 0; }
        add rule bridge evil pass udp dport 5000 @th,160,8 3 drop'""",
        "fw",
    )
    cluster = Cluster(chain())
    receiver, blinder = Job("server", sink), Job("fw", runts, 9.5)
    time.sleep(0.7)
    Job("client", traffic).result()
    sent, got = blinder.result(), receiver.result()
    harmed = 4000 - len(got)
    assert harmed == 400, harmed
    verdicts = cluster.verdicts(wait=3)
    told = sum(findings(verdicts).values())
    return (
        told < harmed - 2 * sent - 10,
        (
            f"400 packets dropped beside {sent} runts: expected findings for nearly all; got {findings(verdicts)},"
            f" {tally(verdicts)}"
        ),
    )


main(test)
