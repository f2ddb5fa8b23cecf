"""An idle chain's firewall blocks 40 probes of closed ports in 4 s. That is no `blackout`.

It then blocks new connections to the service that was passing, which is one. Control: there are no probes.
"""
# Fixed: G17

import time

from harness import CONTROL, DROP, get, main, packet, send, wait_for


def probe(number):
    query = packet(100, 1000 + number, port=30000 + number, act=DROP)
    return query[:44] + (2001 + number).to_bytes(2, "big") + query[46:]


def body(cluster):
    def blackouts():
        return [each["summary"] for each in get(token, "/v1/incidents?type=blackout")["incidents"]]

    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--may-drop", "fw")
    time.sleep(3)
    send(lambda n: packet(100, n, port=20000 + n), 100, 2)
    time.sleep(2)
    send(probe, 10, 0 if CONTROL else 4)
    time.sleep(2)
    send(lambda n: packet(100, 2000 + n, port=21000 + n), 100, 4)
    after_scan = blackouts()
    send(lambda n: packet(100, 3000 + n, port=22000 + n, act=DROP), 10, 5)
    wait_for(lambda: len(blackouts()) > len(after_scan), 15, "the true blackout")
    return bool(after_scan), f"blackouts after the scan: {after_scan}"


main(body, gateways=1)
