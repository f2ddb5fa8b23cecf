"""Q26: a tap device is known by five bytes of its guest's address, so a stranger whose address differs in the first is
shown to the tenant.

A machine of the tenant stops. Before its row is deleted, its device's name goes to a machine of nobody's chain, with
the address 06:00:00:00:00:0a in place of 02:00:00:00:00:0a. The tenant must not read the stranger's connections. In the
control the last byte differs too.
"""

import json
import os
import socket
import time

from harness import OUTSIDE, Tap, findings, mac, main, raw, within
from testbed import frames
from testbed.script import CONTROL, paced

STRANGER = "203.0.113.77"


def job(cloud):
    cloud.apply()
    cloud.put("first", "s2", "tap0", 10)
    machine = Tap("s2", "tap0", 10)
    cloud.port("wait", "first", "s2")
    time.sleep(4)
    machine.close()
    time.sleep(1)
    own = "06" + mac(11 if CONTROL else 10)[2:]
    stranger = Tap("s2", "tap0", 10, own="fe" + own[2:], bridge=False)
    time.sleep(1)
    for serial in paced(100, 2):
        ends = dict(src=socket.inet_aton(STRANGER), dst=socket.inet_aton(OUTSIDE), macs=raw(mac(201)) + raw(own))
        os.write(stranger.file, frames.udp(4000, b"number %d" % serial, 7777, ident=serial, **ends))
    line = within("s2", socket.socket, socket.AF_PACKET, socket.SOCK_RAW)
    within("s2", line.bind, ("tap0", 0))
    for serial in paced(20, 1):  # The stranger's own network sends it multicasts.
        ends = dict(src=socket.inet_aton(STRANGER), dst=socket.inet_aton("239.0.0.1"))
        line.send(frames.udp(4000, b"number %d" % serial, 7777, macs=raw("01:00:5e:00:00:01") + raw(mac(201)), **ends))
    is_shown = STRANGER in json.dumps([verdicts := cloud.verdicts(), cloud.incidents()])
    return is_shown, f"the stranger is shown: {is_shown}; findings: {findings(verdicts, 'src_ip', 'dest_port')}"


main(job)
