"""A chain has `fw` and then `ips`, and both may drop. In a quiet time `fw` blocks a scan of 0.25 s. 33 s later
traffic comes: `fw` passes all 500 packets, and `ips` lets none through.

The blackout must name `ips`. Control: there is no scan.
"""

# Fixed: N1030

import socket
import time

import harness
from harness import CONTROL, DROP, get, main, packet, send, wait_for

IPS, IPS_RETURN, DROP_AT_IPS = 9001, 7204, 3


class TwoWitnesses(harness.Cluster):
    def __init__(self, **shape):
        super().__init__(**shape)
        self.counts["witness"] = 2


def ips():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", IPS))
    while True:
        data = line.recv(65536)
        if data[50] != DROP_AT_IPS:
            line.sendto(data, ("127.0.0.1", IPS_RETURN))


def body(cluster):
    cluster.background(ips)
    token = cluster.add_tenant("a")
    second = ["--function", f"ips=witness-2,127.0.0.1:{IPS}"]
    cluster.add_chain("a", "web", 100, *second, "--may-drop", "fw", "--may-drop", "ips")
    time.sleep(3)
    send(lambda n: packet(100, n), 100, 2)
    time.sleep(4)
    if not CONTROL:
        send(lambda n: packet(100, 1000 + n, port=2000 + n, act=DROP), 100, 0.25)
    time.sleep(33)
    send(lambda n: packet(100, 2000 + n, act=DROP_AT_IPS), 100, 5)
    time.sleep(3)
    told = wait_for(lambda: get(token, "/v1/incidents?type=blackout")["incidents"], 10, "a blackout")
    assert not get(token, "/v1/incidents?type=drop,tampering")["incidents"]
    return [each["where"] for each in told] != ["ips"], str([each["summary"] for each in told])


harness.Cluster = TwoWitnesses
main(body, gateways=1)
