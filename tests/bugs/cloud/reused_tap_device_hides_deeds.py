"""Machines start every 2 s on a tap device from a pool, while the switch drops and forges a steady guest's packets.

Each is put, given its address on the device, awaited with `port wait`, and only then plugged in and started. So no
frame passes unseen, and all 40 drops and 40 forgeries must be told. With --control each machine gets a new device.
"""

import socket
import time

from harness import OUTSIDE, Job, Tap, address, echo, findings, mac, main, raw, sh, sink, stream, tally
from testbed import frames
from testbed.script import CONTROL, paced

SECONDS, DEEDS = 20, 40


def forge():
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind(("trunk0", 0))
    ends = dict(src=socket.inet_aton(address(10)), dst=socket.inet_aton(OUTSIDE), macs=raw(mac(201)) + raw(mac(10)))
    for serial in paced(DEEDS / SECONDS, SECONDS):
        line.send(frames.udp(4000, b"forged %d" % serial, 6001, ident=serial, **ends))


def job(cloud):
    cloud.apply(switched=False)
    cloud.put("steady", "s2", "vm0", 10)
    cloud.container("steady", "s2", "vm0", 10)
    Job("steady", sink, 9, 30), Job("out0", sink, 6001, 30), Job("out0", echo)
    sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "s2")

    def live(number):
        cloud.put(f"machine-{number}", "s2", "tap1", number)
        machine = Tap("s2", "tap1", number, persist=not CONTROL, bridge=False)
        cloud.port("wait", f"machine-{number}", "s2")
        machine.plug()
        cloud.locate(number, "s2", "tap1")
        for serial in paced(200, 0.5):
            machine.send(b"number %d" % serial, to=7, ident=serial)
        time.sleep(0.1)
        assert len(machine.read()) >= 100, "a machine missed answers"
        machine.close()
        sh("ip link set tap1 down nomaster", "s2", check=False)
        cloud.port("delete", f"machine-{number}", "s2")

    live(19)
    time.sleep(4)
    jobs = [Job("s2", forge), Job("out0", stream, address(10), DEEDS / SECONDS, SECONDS, 6000)]
    jobs.append(Job("out0", stream, address(10), 200, SECONDS))
    for number in paced(0.5, SECONDS):
        live(20 + number)
    for each in jobs:
        each.result()
    verdicts = cloud.verdicts()
    found = findings(verdicts, "dest_port")
    told = [sum(count for name, count in found.items() if name.endswith(port)) for port in ("6000", "6001")]
    return told != [DEEDS,
                    DEEDS], f"told {told[0]} of {DEEDS} drops and {told[1]} of {DEEDS} forgeries: {tally(verdicts)}"


main(job)
