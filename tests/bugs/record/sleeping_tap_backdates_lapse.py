"""The verifiers are down, so nothing wakes the exit. A link drops 10 packets, and 6 s later the exit's filter is off
for a moment. The exit dates that from its last pull, and the drops get no finding. `--control` leaves the filter on.
"""

# Fixed: N244

from collections import Counter

from harness import CONTROL, Cluster, main, paced, port_of, shell, time, udp

RATE, DROPS = 200, 10
VERIFIERS = "verifier-1", "verifier-2"


class Filtered(Cluster):
    def lay_wires(self):
        super().lay_wires()
        shell("tc", "qdisc", "add", "dev", "leaving", "clsact")  # So that the exit attaches by a filter, not by tcx.


def job():
    with Filtered({}, True) as cluster:
        cluster.act = lambda place, frame: [] if port_of(frame) == 5000 else [frame]
        for serial in paced(RATE, 19):
            if serial == 13 * RATE and not CONTROL:
                shell("tc", "filter", "del", "dev", "leaving", "ingress")
            if serial == 5 * RATE:
                cluster.kill(*VERIFIERS)
            if serial == 15 * RATE:
                cluster.start(*VERIFIERS)
            port = 5000 if 0 <= serial - 7 * RATE < DROPS else 4000
            cluster.send(udp("198.18.0.1", port, b"%8d" % serial))
        time.sleep(2)
        verdicts = cluster.verdicts()
    assert len(cluster.delivered) == 19 * RATE - DROPS, "the harness lost packets"
    found = sum(finding["packets"] for verdict in verdicts for finding in verdict["findings"])
    told = Counter()
    for verdict in verdicts:
        told[verdict.get("reason", verdict["verdict"])] += verdict["packets"]
    return found < DROPS, f"{found} of {DROPS} drops were told; packets by verdict {dict(told)}"


main(job)
