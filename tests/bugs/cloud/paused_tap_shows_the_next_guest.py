"""A tap device from a pool is given the address of another tenant's machine, while its server's taps stand still for
1 s. Both rows were put before, and `port put` had succeeded.

The first tenant must not be shown the second one's connections. With --control nothing is paused.
"""

# Fixed: V406
# Needs: cores

import json
import signal
import time

from harness import Job, Tap, address, findings, main, sh, sink, tally
from testbed.script import CONTROL, paced


def job(cloud):
    cloud.apply(0), cloud.apply(1)
    cloud.put("first", "s2", "tap0", 10)
    machine = Tap("s2", "tap0", 10, persist=True)
    cloud.port("wait", "first", "s2")
    cloud.locate(10, "s2", "tap0")
    Job("out0", sink, 9, 30), Job("out1", sink, 7777, 30)
    time.sleep(4)
    for serial in paced(200, 1):
        machine.send(b"number %d" % serial, ident=serial)
    time.sleep(0.1)
    machine.close()
    sh("ip link set tap0 down nomaster", "s2")
    cloud.put("second", "s2", "tap0", 77, tenant=1)
    time.sleep(0.5)
    if not CONTROL:
        cloud.send_signal("s2", signal.SIGSTOP)
    machine = Tap("s2", "tap0", 77, tenant=1, persist=True)
    for serial in paced(200, 2):
        machine.send(b"number %d" % serial, to=7777, ident=serial)
        if serial == 160:
            cloud.send_signal("s2", signal.SIGCONT)
    verdicts = cloud.verdicts()
    is_shown = address(77) in json.dumps([verdicts, cloud.incidents()])
    return is_shown, (f"the stranger is shown: {is_shown}", findings(verdicts, "src_ip", "dest_port"), tally(verdicts))


main(job, tenants=("acme", "globex"))
