"""A guest's port is put on the server that it will migrate to. Its tap device there is up, and nothing reads it yet.

The switch hands 20 of the running guest's datagrams to that device alone, and the migration is then called off. The
guest never gets them, so their blocks may not be clean or intact. With --control there is no second port, and the
switch does the same. With --routed the link to the guests is `routed`.
"""

# Open: V411 --routed
# Needs: cores
# Shows: by timing

import sys
import time

from harness import Job, Tap, address, findings, mac, main, sh, sink, stream, tally
from testbed.script import CONTROL

AIMED = 20


def job(cloud):
    cloud.apply(function="routed = true" if "--routed" in sys.argv else "")
    cloud.put("guest", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    if not CONTROL:
        cloud.put("guest", "s3", "vm0", 10)
    target = Tap("s3", "vm0", 10)
    if not CONTROL:
        cloud.port("wait", "guest", "s3")
    sh(f"bridge fdb replace {mac(10)} master static sticky dev vm0", "s3")
    sh("tc filter add dev net0-s2 egress protocol ip u32 match ip dport 6000 0xffff "
       "action mirred egress redirect dev net0-s3")
    Job("guest", sink, 9)
    time.sleep(4)
    receiver = Job("guest", sink, 6000, 2, 8)
    jobs = [Job("out0", stream, address(10), 200, 7), Job("out0", stream, address(10), AIMED / 4, 4, 6000)]
    sent = sum(each.result() for each in jobs)
    arrived = len(receiver.result())
    assert arrived == 0, "the switch diverted nothing"
    target.close()
    cloud.port("delete", "guest", "s3")
    verdicts = cloud.verdicts()
    sound = sum(each["packets"] for each in verdicts if each["verdict"] == "clean" or each.get("contents") == "intact")
    return sound > sent - AIMED, f"{sent - AIMED} of {sent} packets arrived: {tally(verdicts)}, {findings(verdicts)}"


main(job, servers=3)
