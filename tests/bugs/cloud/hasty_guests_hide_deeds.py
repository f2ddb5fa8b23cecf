"""Machines start every 2 s, and speak before their taps have attached, while the switch drops and forges a steady
guest's packets. Their devices have no qdisc, as under libvirt, and the taps stand still as each is made.

A lapse is its own port's. So all 40 drops and 40 forgeries must be told, nothing else, and no packet of the steady
guest's own connection may be of unknown contents. With --control each machine is awaited with `port wait`.
"""

import signal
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


def live(cloud, number):
    cloud.put(f"machine-{number}", "s2", "tap1", number)
    began = time.monotonic()
    if not CONTROL:
        cloud.send_signal("s2", signal.SIGSTOP)
    machine = Tap("s2", "tap1", number, persist=number % 4 < 2, bridge=False)
    sh("tc qdisc replace dev tap1 root noqueue", "s2")
    if CONTROL:
        cloud.port("wait", f"machine-{number}", "s2")
    machine.plug()
    cloud.locate(number, "s2", "tap1")
    for serial in paced(200, 0.5):
        machine.send(b"number %d" % serial, to=7, ident=serial)
        if serial == 10:
            cloud.send_signal("s2", signal.SIGCONT)
            paused = time.monotonic() - began
    cloud.port("wait", f"machine-{number}", "s2")
    time.sleep(0.1)
    assert len(machine.read()) >= 100, "a machine missed answers"
    machine.close()
    sh("ip link set tap1 down nomaster" if number % 4 == 0 else "ip link delete tap1", "s2", check=False)
    cloud.port("delete", f"machine-{number}", "s2")
    return paused


def job(cloud):
    cloud.apply(switched=False)
    cloud.put("steady", "s2", "vm0", 10)
    cloud.container("steady", "s2", "vm0", 10)
    Job("steady", sink, 9, 30), Job("out0", sink, 6001, 30), Job("out0", echo)
    sh("nft 'table bridge t { chain c { type filter hook prerouting priority 0; udp dport 6000 drop; }; }'", "s2")
    cloud.port("wait", "steady", "s2")
    time.sleep(4)
    jobs = [Job("out0", stream, address(10), 200, SECONDS + 2)]
    time.sleep(2)
    jobs += [Job("s2", forge), Job("out0", stream, address(10), DEEDS / SECONDS, SECONDS, 6000)]
    longest = max(live(cloud, 20 + number) for number in paced(0.5, SECONDS))
    for each in jobs:
        each.result()
    verdicts = cloud.verdicts()
    found = findings(verdicts, "dest_port")
    told = [sum(count for name, count in found.items() if name.endswith(port)) for port in ("6000", "6001")]
    steady = [each for each in verdicts if each.get("dest_port") == 9]
    assert steady, "the steady connection had no flow of its own"
    unknown = sum(each["packets"] for each in steady if each.get("contents") == "unknown")
    is_right = told == [DEEDS, DEEDS] and sum(found.values()) == 2 * DEEDS and unknown == 0
    seen = f"the longest pause was {longest:.1f} s; {unknown} steady packets are of unknown contents"
    return not is_right, f"{seen}; findings {found}; {tally(verdicts)}"


main(job)
