#!/usr/bin/env python3
"""A change that replaces the witness w1 by w2 waits for w2, which is down. w1 is started on another machine, and dies
before it has confirmed (three ledger nodes stall for 0.4 s, which makes that moment easy to hit). w2 comes back.
The change, which has no use for w1, must take effect. With --control w1 dies a second later.
"""

# Fixed: N508

import signal
import socket
import threading
import time

from fleet import CONTROL, LEDGERS, chain, main

FUNCTION = '[[chain.function]]\nname = "f{0}"\nwitness = "w{0}"\naddress = "127.0.0.1:9101"\n'


def function():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", 9101))
    while True:
        datagram, (host, _) = line.recvfrom(2048)
        line.sendto(datagram, (host, 7201))


def scene(f):
    def flows():
        before = f.arrived
        time.sleep(2)
        return f.arrived - before

    threading.Thread(target=function, daemon=True).start()
    f.nodes["w1"] = dict(role="witness", host="127.0.4.1")
    f.nodes["w2"] = dict(role="witness", host="127.0.5.1")
    f.chains = chain() + FUNCTION.format(1)
    f.boot()
    f.traffic()
    assert flows() > 300
    f.stop("w2")
    (f.root / "chain.toml").write_text(chain() + FUNCTION.format(2))
    assert f.operator("chain", "apply", "chain.toml", check=False).returncode == 1
    f.stop("w1")
    f.nodes["w1"]["host"] = "127.0.4.2"
    f.install(f.init(), "w1")
    leader = f.status()["controller"]
    stalled = [f.processes[node] for node in LEDGERS if node != leader][:3]
    for attempt in range(12):
        f.start("w1")
        time.sleep(0.003 * attempt)
        for process in stalled:
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.4)
        if not CONTROL:
            f.stop("w1", kill=True)
        for process in stalled:
            process.send_signal(signal.SIGCONT)
        time.sleep(1)
        if CONTROL:
            f.stop("w1", kill=True)
        if "127.0.4.2" in str(f.status()):
            break
    else:
        raise RuntimeError("w1 never registered")
    f.start("w2")
    time.sleep(10)
    again = f.operator("chain", "apply", "chain.toml", check=False)
    print("chain apply, again:", again.returncode, again.said)
    print(f.operator("chain", "list").stdout)
    passed = flows()
    return passed < 300, f"{passed} of 600 packets pass, 10 s and more after w2 came back"


main(scene)
