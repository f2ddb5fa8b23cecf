#!/usr/bin/env python3
"""A function that takes 1.5 s is taken out of a chain. A second change puts it back, with a new exit. The witness still
forwards what the function lets go, and learns the new exit before that knows the chain. No packet may be lost.
With --tagger the first change names another tagger, and the second goes back before any traffic has been steered there.
With --late the new exit is paused for 2 s, which widens a gap that may otherwise pass between two packets.
With --control the second change keeps the exit.
"""
# Open: N1072 --tagger --late

import signal
import socket
import sys
import threading
import time

from fleet import CONTROL, chain, main

TAGGER = "--tagger" in sys.argv
FUNCTION = "" if TAGGER else '[[chain.function]]\nname = "fw"\nwitness = "witness"\naddress = "127.0.0.1:9101"\n'


def function():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", 9101))
    while True:
        datagram, (host, _) = line.recvfrom(2048)
        threading.Timer(1.5, line.sendto, (datagram, (host, 7201))).start()


def scene(f):
    def apply(text):
        (f.root / "chain.toml").write_text(text)
        f.operator("chain", "apply", "chain.toml")

    threading.Thread(target=function, daemon=True).start()
    f.nodes["witness"] = dict(role="witness", host="127.0.4.1")
    f.nodes["exit-2"] = dict(role="exit", host="127.0.4.2", port=7300)
    f.nodes["tagger-2"] = dict(role="tagger", host="127.0.4.3", port=7100)
    f.chains = chain() + FUNCTION
    f.boot()
    f.traffic(seconds=8)
    time.sleep(3)
    apply(chain(tagger="tagger-2" if TAGGER else "tagger"))
    time.sleep(0.5)
    if "--late" in sys.argv:
        f.processes["exit-2"].send_signal(signal.SIGSTOP)
        threading.Timer(2, f.processes["exit-2"].send_signal, (signal.SIGCONT,)).start()
    apply(chain(exit="exit" if CONTROL else "exit-2") + FUNCTION)
    time.sleep(8)
    assert f.sent == 2400
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost"


main(scene)
