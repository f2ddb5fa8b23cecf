"""Kernel taps that cannot watch their points leave no verdict and no incident, and the tenant is told that it is
current.

The nodes lack the privilege for kernel programs, while 2,000 packets pass and a link alters eight. `--control`
leaves it to them. With `--renamed` they have it, and a chain with no function names interfaces that have other names
for that time.
"""

# Fixed: F73
# Fixed: F73 --renamed

import sys

from harness import CONTROL, Cluster, main, paced, shell, time, udp

RENAMED = "--renamed" in sys.argv


class Unhealthy(Cluster):
    wait_for = ["status"]  # It need not say `healthy`.


def job():
    prefix = [] if CONTROL or RENAMED else ["setpriv", "--bounding-set", "-bpf,-perfmon,-sys_admin,-net_admin"]
    with Unhealthy({} if RENAMED else {"ids": ""}, True, lambda node: prefix) as cluster:
        cluster.act = lambda place, frame: [frame[:-1] + b"!" if place.endswith(">exit") and frame[-1] == 7 else frame]
        for point in cluster.points if RENAMED and not CONTROL else ():
            shell("ip", "link", "set", point, "name", point + "2")
        time.sleep(1)
        for serial in paced(250, 8):
            cluster.send(udp("198.18.0.1", 4000, serial.to_bytes(4, "big")))
        for point in cluster.points if RENAMED and not CONTROL else ():
            shell("ip", "link", "set", point + "2", "name", point)
        time.sleep(8)
        page, incidents = cluster.get("/v1/chains/web/verdicts?limit=10000"), [
            each["type"] for each in cluster.get("/v1/incidents")["incidents"]
        ]
        assert len(cluster.delivered) > 1900, "the packets did not pass"
        status = cluster.run("status").splitlines()[2]
    return (
        not page["verdicts"] and not page["freshness"]["behind"],
        (
            f"{len(cluster.delivered)} packets passed: {len(page['verdicts'])} verdicts, incidents {incidents},"
            f" {page['freshness']}; status: {status}"
        ),
    )


main(job)
