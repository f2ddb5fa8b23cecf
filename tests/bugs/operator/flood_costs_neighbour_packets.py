"""One tenant floods through an inline tagger while the exit is paused, so that the exit's socket overflows. Another
tenant's packets cross the same two taps meanwhile, and none of those may be lost. With --control there is no flood.
"""

# Fixed: K81

import signal
import socket
import time

from fleet import CONTROL, chain, main, packet, wait

RATE, SECONDS = 300, 3


def scene(f):
    f.chains = '[[tenant]]\nname = "loud"\n' + f.chains
    f.chains += chain("flood", 101).replace("acme", "loud").replace(":9000", ":9001")
    f.boot()
    f.processes["exit"].send_signal(signal.SIGSTOP)
    f.traffic(rate=RATE, seconds=SECONDS)
    with socket.socket(type=socket.SOCK_DGRAM) as loud:
        datagram, end = packet(101, 0).ljust(9000, b"\0"), time.monotonic() + SECONDS
        while time.monotonic() < end and not CONTROL:
            loud.sendto(datagram, f.tagger)
    assert wait(lambda: f.sent == RATE * SECONDS, 20)
    f.processes["exit"].send_signal(signal.SIGCONT)
    wait(lambda: f.arrived == f.sent, 10)
    metrics = f.get("/metrics", "127.0.2.1", 7301)[1]
    assert CONTROL or 'tap_lost_total{cause="overflow"} 0\n' not in metrics and "overflow" in metrics
    return f.arrived < f.sent, f"{f.arrived} of the neighbour's {f.sent} packets arrived"


main(scene)
