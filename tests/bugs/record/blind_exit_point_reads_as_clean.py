"""One of the exit's two points cannot be watched. Forged packets leave through it, and every block is clean, with no
incident.

That interface has the `ingress` qdisc, for which the manual promises `tap_blind`. `--control` leaves the qdisc out.
"""

# Fixed: F74

from collections import Counter

from harness import CONTROL, Cluster, main, paced, shell, socket, time, udp


class TwoExits(Cluster):
    wait_for = ["status"]

    def settings(self):
        return super().settings().replace('["leaving:rx"]', '["leaving:rx", "second:tx"]')

    def lay_wires(self):
        super().lay_wires()
        shell("ip", "link", "add", "second", "up", "type", "veth", "peer", "name", "second.x")
        shell("ip", "link", "set", "second.x", "up")
        if not CONTROL:
            shell("tc", "qdisc", "add", "dev", "second", "ingress")


def job():
    with TwoExits({"ids": ""}, True) as cluster:
        second = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        second.bind(("second", 0))
        for serial in paced(500, 8):
            cluster.send(udp("198.18.0.1", 4000, serial.to_bytes(4, "big")))
            if serial % 500 == 250:
                second.send(udp("198.18.0.1", 4000, b"forged %d" % serial))
        time.sleep(2)
        told = Counter(verdict.get("reason", verdict["verdict"]) for verdict in cluster.verdicts())
        incidents = {each.get("reason", each["type"]) for each in cluster.get("/v1/incidents")["incidents"]}
    return (
        not told["tampered"] and not told["tap_blind"],
        f"8 forged packets left the chain; verdicts {dict(told)}; incidents {sorted(incidents)}",
    )


main(job)
