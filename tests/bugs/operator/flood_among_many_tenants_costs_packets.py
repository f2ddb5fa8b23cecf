"""An inline exit has 260 tenants. One floods while the exit is paused, and another loses packets.

With --control it has only those two.
"""

# Open: K81
# Shows: by timing

import signal
import socket
import time

from fleet import CONTROL, chain, main, packet, wait

RATE, SECONDS = 300, 3


def tenant(name, vni):
    return f'[[tenant]]\nname = "{name}"\n' + chain(name, vni).replace("acme", name).replace(":9000", ":9001")


def scene(f):
    others = "".join(tenant(f"a{n:03}", 1000 + n) for n in range(0 if CONTROL else 258))
    f.chains = others + f.chains + tenant("loud", 101)
    f.boot()
    f.processes["exit"].send_signal(signal.SIGSTOP)
    f.traffic(rate=RATE, seconds=SECONDS)
    with socket.socket(type=socket.SOCK_DGRAM) as loud:
        datagram, end = packet(101, 0).ljust(9000, b"\0"), time.monotonic() + SECONDS
        while time.monotonic() < end:
            loud.sendto(datagram, f.tagger)
    assert wait(lambda: f.sent == RATE * SECONDS, 20)
    f.processes["exit"].send_signal(signal.SIGCONT)
    wait(lambda: f.arrived == f.sent, 10)
    return f.arrived < f.sent, f"{f.arrived} of the neighbour's {f.sent} packets arrived"


main(scene)
