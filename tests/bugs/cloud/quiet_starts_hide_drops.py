"""A machine starts every 2 s as under libvirt: its tap device has no qdisc and comes up as it is made. Nothing is sent
to or by it, and no tap is paused. The switch drops 40 packets for a steady guest. All 40 must be told.

The link to the exits is `routed`. With --edition5 it is not, and CHAINWITNESS_OLD founds the cluster. With --control no
machine starts, and with --plain the link is not routed.
"""

import fcntl
import os
import signal
import struct
import sys
import time

import harness
from harness import Job, address, findings, mac, main, sh, sink, stream, tally, within
from testbed.script import CONTROL, PROGRAM, paced, wait_for

SECONDS, DEEDS = 20, 40
EDITION5 = "--edition5" in sys.argv


def boot(number):
    file = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(file, 0x400454CA, struct.pack("16sH22x", b"tap%d" % number, 0x1002))
    lines = f"link set dev tap{number} address fe{mac(number)[2:]}\nlink set dev tap{number} up\n"
    sh(f"tc qdisc add dev tap{number} root noqueue; printf '{lines}' | ip -batch -")
    return file


def job(cloud):
    if EDITION5:
        harness.PROGRAM = PROGRAM
        for server in list(cloud.ups):
            cloud.stop(server, signal.SIGTERM)
            cloud.start(server)
        wait_for(lambda: cloud.cw("chains", check=False).returncode == 0, 60, "the cluster")
        time.sleep(5)
    cloud.apply(switched=False, chain="" if EDITION5 or "--plain" in sys.argv else "exit_routed = true")
    cloud.put("steady", "s2", "vm0", 10)
    cloud.container("steady", "s2", "vm0", 10)
    Job("steady", sink, 9, 30)
    sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "s2")
    cloud.port("wait", "steady", "s2")
    time.sleep(4)
    jobs = [Job("out0", stream, address(10), 200, SECONDS + 2)]
    time.sleep(2)
    jobs.append(Job("out0", stream, address(10), DEEDS / SECONDS, SECONDS, 6000))
    for serial in () if CONTROL else paced(0.5, SECONDS):
        cloud.put(f"machine-{serial}", "s2", f"tap{20 + serial}", 20 + serial)
        within("s2", boot, 20 + serial)
    for each in jobs:
        each.result()
    verdicts = cloud.verdicts()
    told = sum(findings(verdicts).values())
    return told < DEEDS, f"{told} of {DEEDS} drops were told; {findings(verdicts)}; {tally(verdicts)}"


if EDITION5:
    harness.PROGRAM = os.environ["CHAINWITNESS_OLD"]
main(job)
