"""H411. When the tagger's interface is renamed, it leaves the hook without waiting for its held frames, and later
ones overtake them.

Promise 1: "each connection in order". docs/kernel-tagger.md, "Order": "On one CPU, a chain's frames all follow
those that it has held." docs/witness-guide.md: "The node follows interfaces by name as they come and go."

Trigger: one connection is sent from one CPU, while the tagger's interface, which stays up, is renamed and named
back about three times a second. With --control an interface that is no point is renamed. """

# Open: H411
# Needs: cores
# Shows: by timing
import os
import random
import time

from harness import CONTROL, CPUS, Cluster, Job, chain, main, network, overtaken, paced, raw, sh, timed_sink, udp_frame


def traffic():
    os.sched_setaffinity(0, [random.choice(CPUS)])
    line = raw("eth0")
    for serial in paced(80, 1500):
        line.send(udp_frame(serial))


def test():
    network()
    sh("tc qdisc add dev in clsact; ip link add name lone up type veth")
    cluster = Cluster(chain(more='max_delay = "20ms"'))
    receiver = Job("server", timed_sink)
    time.sleep(0.3)
    sender, end, name, turns = Job("client", traffic), time.time() + 78, "lone" if CONTROL else "in", 0
    while time.time() < end:
        time.sleep(random.uniform(0.1, 0.25))
        sh(f"ip link set dev {name} name other; sleep 0.05; ip link set dev other name {name}")
        turns += 1
    sender.result()
    got = [serial for serial, _ in receiver.result()]
    assert len(got) == 120000 and cluster.metric("tagger", "tap_delayed_total"), len(got)
    return overtaken(got) > 0, f"expected 120000 packets in order over {turns} renames; {overtaken(got)} were overtaken"


main(test)
