"""Q29: a frame that a tenant sends raises a critical `tampering` incident on an honest switch.

All stages hang on one real Linux bridge, with static entries. The functions are routers (`mac` points). The guest sends
three frames: with no flag, broadcasts that are not IP (Wake-on-LAN, Ethernet type 0x0842), which the bridge floods;
with `--stage`, UDP addressed to the second function. Nobody tampers, so there must be no critical incident.
The control sends ordinary UDP to the first function.
"""

import os
import socket
import sys
import time

from harness import Cluster, macs, main, raised, routers, told
from testbed.frames import udp
from testbed.script import CONTROL, shell, thread, wait_for


def route(device, out, own, stage):
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind((device, 0x0800))
    writer = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    writer.bind((out, 0))
    while True:
        if (frame := line.recv(9000))[:6] == macs(own)[:6]:
            writer.send(macs(stage) + frame[12:])


def job():
    with Cluster(routers()[0]) as cluster:
        lines = ["link add sw up type bridge mcast_snooping 0"]
        lines += [f"link set {port} master sw" for port in ("a0q", "a1", "a2q", "a3", "a4q", "a5")]
        shell("ip", "-batch", "-", text="\n".join(lines) + "\n")
        shell("sysctl", "-qwe", "net.bridge.bridge-nf-call-iptables=0")  # This namespace's own.
        for stage, port in enumerate(("a1", "a3", "a5"), 1):
            shell("bridge", "fdb", "replace", f"02:00:00:00:00:0{stage}", "dev", port, "master", "static")
        wait_for(lambda: shell("bridge", "link").count("master sw state forwarding") == 6, 10, "the bridge")
        thread(route, "a1q", "a2", 1, 2), thread(route, "a3q", "a4", 2, 3)
        time.sleep(1)
        for n in range(800):
            time.sleep(0.01)
            cluster.put("a0", udp(10000, os.urandom(20), ident=n, macs=macs(1)))
            if n % 200 == 199 and n < 700:
                frame = udp(20000 + n, os.urandom(20), ident=n, macs=macs(1 if CONTROL else 2))
                waking = b"\xff" * 6 + macs(1)[6:] + b"\x08\x42" + b"\xff" * 6 + os.urandom(6) * 16
                cluster.put("a0", frame if CONTROL or "--stage" in sys.argv else waking)
        time.sleep(4)
        rows = cluster.verdicts("a")
        critical = [each["summary"] for each in cluster.incidents("--severity", "critical")]
        return bool(critical), f"three frames gave {told(rows)}; incidents: {raised(cluster.incidents())}"


main(job)
