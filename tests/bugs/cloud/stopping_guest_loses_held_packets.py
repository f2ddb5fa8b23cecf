"""A virtual machine sends its last datagram and exits, 12 times. Only that one may be lost, with no finding (V403).
At least as many must read `tap_overflow`, and not intact.

A tap device hands a frame to the switch before the write returns, so without a tagger none can be lost. Each life
ends with a datagram that has not yet arrived when its write returns, as about one in eight has not. The device stays,
and only loses its carrier; with --delete it goes with the machine. With --control the chain has `carries = "none"`,
so nothing is held.
"""

import socket
import sys
import time

from harness import Tap, findings, main, within
from testbed.script import CONTROL, paced

RATE = 500


def job(cloud):
    cloud.apply(chain='carries = "none"' if CONTROL else "")
    cloud.put("guest", "s2", "vm0", 10)
    line = within("out0", lambda: socket.socket(type=socket.SOCK_DGRAM))
    line.bind(("", 9))
    line.setblocking(False)
    sent, arrived, last = [], set(), set()

    def receive():
        try:
            while True:
                arrived.add(line.recv(2000))
        except BlockingIOError:
            pass

    time.sleep(4)
    for life in range(12):
        machine = Tap("s2", "vm0", 10, persist="--delete" not in sys.argv)
        cloud.port("wait", "guest", "s2")
        cloud.locate(10, "s2", "vm0")
        for serial in paced(RATE, 2):
            sent.append(b"life %d number %d" % (life, serial))
            machine.send(sent[-1], port=4000 + life, ident=serial)
            receive()
            if sent[-1] not in arrived and serial > 0.8 * RATE:
                break
        machine.close()
        last.add(sent[-1])
        time.sleep(0.1)
        receive()
    verdicts = cloud.verdicts()
    found, lost = findings(verdicts), set(sent) - arrived
    assert lost or CONTROL, "no exit met a held datagram"
    doubted = sum(row["packets"] for row in verdicts if row.get("reason") == "tap_overflow" and not row.get("intact"))
    is_harmed = bool(lost if CONTROL else lost - last)
    return is_harmed or doubted < len(lost) or bool(found), (
        f"{len(lost)} of {len(sent)} datagrams were lost, {doubted} read tap_overflow, and the findings are {found}")


main(job)
