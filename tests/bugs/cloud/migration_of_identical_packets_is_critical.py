"""A guest that gets a heartbeat of identical datagrams, 20 a second, migrates behind a switched link.

For 2 s the switch delivers its packets to both servers, and does nothing else. Each such copy is to be labelled
`switched`, with no critical incident. With --control the datagrams are numbered, and so all different.
"""

import time

from harness import Job, Tap, address, findings, main, sink, stream
from testbed.script import CONTROL


def job(cloud):
    cloud.apply()
    cloud.put("moving", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    cloud.put("moving", "s3", "vm0", 10)
    Tap("s3", "vm0", 10)
    for server in ("s2", "s3"):
        cloud.port("wait", "moving", server)
    receiver = Job("guest", sink)
    time.sleep(4)
    sender = Job("out0", stream, address(10), 20, 8, 9, not CONTROL)
    time.sleep(3)
    cloud.copy(10, "s2", "s3", "vm0")
    time.sleep(2)
    cloud.end_copies("s2")
    assert sender.result() == len(receiver.result()), "the network lost packets"
    found, critical = findings(cloud.verdicts()), cloud.critical()
    assert found, "the switch made no copies"
    return bool(critical) or any("unlabelled" in each for each in found), (found, critical)


main(job, servers=3)
