"""A machine's new tap device gets 40 datagrams while its server's taps stand still for half a second. The machine is
booting, and reads them all 6 s later.

The link delivered each at once, so none may be a finding. With --control the taps run, and watch the device first.
"""

import signal
import time

from harness import OUTSIDE, Job, Tap, address, findings, main, stream
from testbed.script import CONTROL


def job(cloud):
    cloud.apply(switched=False)
    cloud.put("steady", "s2", "vm1", 11)
    cloud.container("steady", "s2", "vm1", 11)
    cloud.run("steady", "ping", "-nq", "-i", "0.005", OUTSIDE)
    cloud.put("booting", "s2", "vm0", 10)
    time.sleep(4)
    if not CONTROL:
        cloud.send_signal("s2", signal.SIGSTOP)
    machine = Tap("s2", "vm0", 10)
    cloud.locate(10, "s2", "vm0")
    if CONTROL:
        cloud.port("wait", "booting", "s2")
    sent = Job("out0", stream, address(10), 200, 0.2).result()
    cloud.send_signal("s2", signal.SIGCONT)
    time.sleep(6)
    assert len(machine.read()) == sent, "the network lost packets"
    found = findings(cloud.verdicts())
    return bool(found), f"all {sent} arrived, and the findings are {found}"


main(job)
