#!/usr/bin/env python3
"""A machine with a chain's inline witness and exit is replaced as the manual says: both are started on the new one
under their names, from a new bundle. The old processes run on for 4 s. This is done three times. No packet may be lost.
With --control the two are started 1.5 s apart. With --waiting only the witness moves, while the insertion of a
function waits for a witness that is down.
"""

# Fixed: N414
# Fixed: N415 --waiting

import socket
import sys
import threading
import time

from fleet import CONTROL, chain, main

WAITING = "--waiting" in sys.argv
FUNCTION = '[[chain.function]]\nname = "f{0}"\nwitness = "w{0}"\naddress = "127.0.0.1:9101"\n'


def function():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", 9101))
    while True:
        datagram, (host, _) = line.recvfrom(2048)
        line.sendto(datagram, (host, 7201))


def scene(f):
    threading.Thread(target=function, daemon=True).start()
    f.nodes["w1"] = dict(role="witness", host="127.0.4.1")
    f.nodes["w2"] = dict(role="witness", host="127.0.5.1")
    f.nodes["exit"]["host"] = "127.0.4.1"
    f.chains = chain() + FUNCTION.format(1)
    f.boot()
    if WAITING and not CONTROL:
        f.stop("w2")
        (f.root / "chain.toml").write_text(f.chains + FUNCTION.format(2))
        f.operator("chain", "apply", "chain.toml", check=False)
    f.traffic(rate=500, seconds=17)
    time.sleep(2)
    assert f.arrived > 500
    moving = ["w1"] if WAITING else ["w1", "exit"]
    for number in 2, 3, 4:
        for node in moving:
            f.processes[f"old-{node}"] = f.processes.pop(node)
            f.nodes[node]["host"] = f"127.0.4.{number}"
        f.install(f.init(), *moving)
        for node in moving:
            f.start(node)
            time.sleep(1.5 if CONTROL else 0)
        time.sleep(2 if CONTROL else 4)
        f.stop(*(f"old-{node}" for node in moving))
    time.sleep(5)
    assert f.sent == 8500 and f.operator("incidents").stdout.count("'f1' moved") == 3
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost"


main(scene)
