"""An idle container changes its own Ethernet address. Then the switch drops 40 packets for another guest of the chain.
All 40 must be told.

The link to the exits is `routed`. With --edition5 it is not, and CHAINWITNESS_OLD founds the cluster. With --control
the container keeps its address, and with --plain the link is not routed.
"""

import os
import signal
import sys
import time

import harness
from harness import Job, address, findings, mac, main, sh, sink, stream, tally
from testbed.script import CONTROL, PROGRAM, wait_for

SECONDS, DEEDS = 20, 40
EDITION5 = "--edition5" in sys.argv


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
    cloud.put("other", "s2", "vm1", 11)
    cloud.container("other", "s2", "vm1", 11)
    cloud.port("wait", "other", "s2")
    time.sleep(2)
    if not CONTROL:
        sh(f"ip link set eth0 address {mac(99)}", "other")
    time.sleep(2)
    jobs = [Job("out0", stream, address(10), 200, SECONDS + 2)]
    time.sleep(2)
    jobs.append(Job("out0", stream, address(10), DEEDS / SECONDS, SECONDS, 6000))
    for each in jobs:
        each.result()
    verdicts = cloud.verdicts()
    told = sum(findings(verdicts).values())
    return told < DEEDS, f"{told} of {DEEDS} drops were told; {findings(verdicts)}; {tally(verdicts)}"


if EDITION5:
    harness.PROGRAM = os.environ["CHAINWITNESS_OLD"]
main(job)
