"""H409. On a shared trunk, a rare packet between two chains makes the tagger hold and reorder a chain that is never
to be held.

Promise 1: "each connection in order". docs/kernel-tagger.md, "Order": "On one CPU, a chain's frames all follow
those that it has held." docs/timing.md, "One carrier": "With `carries = "none"` it is never held".

Trigger: chain a carries the MACs, and ten others have `carries = "none"`. Every 1.1 s each gets one packet from a's
prefix. About a second after that, it sends 20 packets of its own on one connection. All is sent from one CPU. With
--control no packet goes between chains. """

# Open: H409
# Needs: cores
# Shows: by timing
import os
import random
import time

from harness import (
    CONTROL,
    CPUS,
    Cluster,
    Job,
    SERVER,
    chain,
    main,
    network,
    overtaken,
    paced,
    raw,
    sh,
    timed_sink,
    udp_frame,
)


def traffic():
    os.sched_setaffinity(0, [random.choice(CPUS)])
    line, sent = raw("eth0"), 0
    for tick in paced(40, 1000):
        if random.random() < 0.08:
            line.send(udp_frame(tick, "10.100.0.1", SERVER, 5001))
        guest, phase = divmod(tick % 1100, 110)
        if phase == 0 and not CONTROL:
            line.send(udp_frame(tick, "10.100.0.1", f"10.{guest}.0.9", 5003))
        if phase < 20:  # It is 990 to 1,010 ms since the next chain's turn.
            sent += line.send(udp_frame(tick, f"10.{(guest + 1) % 10}.0.1", SERVER, 5002)) > 0
    return sent


def test():
    network()
    sh("ip route add default dev eth0", "server")

    def settings(number):
        return f'select = ["net 10.{number}.0.0/16"]\nmax_delay = "20ms"\n'

    Cluster(
        chain(name="a", more=settings(100))
        + "".join(chain(name=f"b{n}", vni=101 + n, more=settings(n) + 'carries = "none"') for n in range(10))
    )
    _, receiver = Job("server", timed_sink, 5001), Job("server", timed_sink, 5002)
    time.sleep(0.3)
    sent, got = Job("client", traffic).result(), receiver.result()
    assert len(got) == sent, (len(got), sent)
    count = sum(overtaken(tick for tick, _ in got if tick % 1100 // 110 == guest) for guest in range(10))
    return (
        count > 0,
        (
            f"expected {sent} packets, each connection in order; {count} were overtaken, and"
            f" {sum(delay > 0.001 for _, delay in got)} took over 1 ms"
        ),
    )


main(test)
