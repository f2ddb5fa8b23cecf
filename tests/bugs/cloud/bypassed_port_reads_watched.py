"""For 5 s, forged frames get to a guest past its exit's program, by a socket with PACKET_QDISC_BYPASS.

The tap notices, and `status` says NOT WATCHING. So that port must read `blind`, and `port wait` must fail. With
--control the frames are sent in the usual way, where the exit sees them.
"""

import socket
import time

from harness import OUTSIDE, Job, address, findings, mac, main, raw, sink
from testbed import frames
from testbed.script import CONTROL, paced


def forge():
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.setsockopt(263, 20, int(not CONTROL))
    line.bind(("vm0", 0))
    ends = dict(src=socket.inet_aton(OUTSIDE), dst=socket.inet_aton(address(10)), macs=raw(mac(10)) + raw(mac(201)))
    for serial in paced(20, 5):
        line.send(frames.udp(53, b"forged %d" % serial, 9, ident=serial, **ends))


def job(cloud):
    cloud.apply()
    cloud.put("guest", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    receiver = Job("guest", sink)
    time.sleep(4)
    Job("s2", forge)
    time.sleep(3.5)
    state = cloud.port("wait", "guest", "s2", "--for", "1s", check=False).said
    assert len(receiver.result()) == 100
    told = sum(findings(cloud.verdicts()).values())
    return state == "watched" and told < 100, f"the port is {state}, and {told} of 100 forgeries are told"


main(job)
