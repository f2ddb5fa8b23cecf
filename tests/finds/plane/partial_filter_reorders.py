"""H403. A tc filter that accepts only some packets at a tagger's `rx` point makes the tagger reorder connections.

Promise 1: "Packets leave the tagger byte for byte as they came, each connection in order." docs/kernel-tagger.md,
"Where it holds nothing": "Where a hold would do harm or have no effect, the tagger holds none of the chain's
packets", as at "`rx`, where a tc filter ... ends the hook".

Trigger: the host has an ordinary u32 filter of priority 10 that puts short packets into a class, which ends the
hook for them. One connection sends short and long packets, from one CPU. With --control there is no filter. """

# Open: H403
# Needs: cores
# Shows: by timing
import os
import time

from harness import (
    CONTROL,
    CPUS,
    Cluster,
    Job,
    chain,
    main,
    network,
    overtaken,
    paced,
    raw,
    sh,
    tally,
    timed_sink,
    udp_frame,
)


def traffic():
    os.sched_setaffinity(0, CPUS[:1])
    line = raw("eth0")
    for serial in paced(10, 2000):
        line.send(udp_frame(serial, more=bytes(0 if serial % 3 == 0 else 500)))


def test():
    network()
    sh("tc qdisc add dev in clsact")
    if not CONTROL:
        sh("tc filter add dev in ingress prio 10 protocol ip u32 match u16 0 0xffc0 at 2 classid 1:10")
    cluster = Cluster(chain())
    receiver = Job("server", timed_sink)
    time.sleep(0.3)
    Job("client", traffic).result()
    healthy = cluster.healthy()
    got = [serial for serial, _ in receiver.result()]
    assert len(got) == 20000, len(got)
    return (
        overtaken(got) > 0,
        (
            f"expected 20000 packets in order; {overtaken(got)} were overtaken; the tagger held"
            f" {cluster.metric('tagger', 'tap_delayed_total')}; status healthy: {healthy};"
            f" {tally(cluster.verdicts(wait=0))}"
        ),
    )


main(test)
