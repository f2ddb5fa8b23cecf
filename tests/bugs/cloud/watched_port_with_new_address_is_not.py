"""A container changes its Ethernet address after `port wait`. Then it pings, and the switch forges 20 datagrams to it.

"Once found, an interface stays watched whatever its name or address becomes." So the answers that arrive may not read
`drop`, and the forgeries that arrive must be told, unless the port and that time read blind. With --control the
container keeps its address.
"""

import socket
import time

from harness import OUTSIDE, ROUTER, Job, address, findings, mac, main, raw, sh, sink, tally
from testbed import frames, reading
from testbed.script import CONTROL, paced

FORGED = 20


def job(cloud):
    cloud.apply()
    cloud.put("guest", "s2", "vm0", 10)
    cloud.container("guest", "s2", "vm0", 10)
    cloud.port("wait", "guest", "s2")
    time.sleep(4)
    number = 10 if CONTROL else 99
    sh(f"ip link set eth0 address {mac(number)}; ip neighbour replace {ROUTER} lladdr {mac(201)} dev eth0", "guest")
    sh(f"ip neighbour replace {address(10)} lladdr {mac(number)} dev a", "fw0")
    cloud.locate(number, "s2", "vm0")
    time.sleep(2)
    began = time.time()
    receiver = Job("guest", sink)
    pinging = cloud.run("guest", "ping", "-nq", "-i", "0.01", "-c", 300, "-w", 20, OUTSIDE)
    line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    line.bind(("net0-s2", 0))
    ends = dict(src=socket.inet_aton(OUTSIDE), dst=socket.inet_aton(address(10)), macs=raw(mac(number)) + raw(mac(201)))
    time.sleep(0.5)
    for serial in paced(FORGED, 1):
        line.send(frames.udp(53, b"forged %d" % serial, 9, ident=serial, **ends))
    assert pinging.wait() == 0 and len(receiver.result()) == FORGED, "the container missed packets"
    ((state, _),) = cloud.states().values()
    verdicts = [each for each in cloud.verdicts() if reading.seconds(each["last_time"]) > began]
    found = findings(verdicts)
    is_blind = state == "blind" and any(each.get("reason") == "tap_blind" for each in verdicts)
    forgeries = sum(count for name, count in found.items() if name.startswith("inject"))
    drops = sum(found.values()) - forgeries
    seen = f"the port is {state}; {forgeries} of {FORGED} forgeries are told, and {drops} that arrived read drop"
    return drops > 0 or (forgeries != FORGED and not is_blind), f"{seen}: {tally(verdicts)}"


main(job)
