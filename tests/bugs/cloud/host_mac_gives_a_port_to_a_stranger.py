"""A veth's name goes to another tenant's container before the first row is deleted. That row has `--host-mac`, as
docs/reference/ports.md advises for this very case.

The host's end has the address that it always has under that name, as where a network plug-in gives every veth one
address, or udev derives it from the name. The second tenant has no chain. The first must not be shown its
connections. With --control the row has no `--host-mac`.
"""

import json
import time

from harness import OUTSIDE, Job, address, findings, main, sh, sink, stream
from testbed.script import CONTROL

HOST_END = "ee:ee:ee:ee:ee:ee"


def job(cloud):
    cloud.apply()
    cloud.put("first", "s2", "vm0", 10, *([] if CONTROL else ["--host-mac", HOST_END]))
    cloud.container("first", "s2", "vm0", 10, own=HOST_END)
    cloud.port("wait", "first", "s2")
    time.sleep(4)
    sh(f"ping -nq -c 100 -i 0.005 {OUTSIDE}", "first")
    sh("ip link delete vm0", "s2")
    cloud.container("stranger", "s2", "vm0", 77, tenant=1, own=HOST_END)
    receiver = Job("out1", sink, 7777)
    time.sleep(0.5)
    assert Job("stranger", stream, OUTSIDE, 200, 5, 7777).result() == len(receiver.result())
    states = cloud.states()
    verdicts = cloud.verdicts()
    is_shown = address(77) in json.dumps([verdicts, cloud.incidents()])
    return is_shown, (f"the stranger is shown: {is_shown}", findings(verdicts, "src_ip", "dest_port"), states)


main(job, tenants=("acme", "globex"))
