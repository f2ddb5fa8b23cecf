#!/usr/bin/env python3
"""The first of two functions is removed while its witness is paused with packets in it. One packet is then injected on
the last link, which that witness never fed. It must be told as `inject`, and the packets that the witness lets out
when it wakes must not. With --control the witness is not paused.
"""
# Fixed: K37

import signal
import socket
import threading
import time

from fleet import CONTROL, EDGE, main, packet, wait

FUNCTION = '[[chain.function]]\nname = "{0}"\nwitness = "{0}-witness"\naddress = "127.0.0.1:{1}"\n'


def function(port):
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", port))
    while True:
        datagram, sender = line.recvfrom(2048)
        line.sendto(datagram, (sender[0], 7201))


def scene(f):
    def findings():
        return [(x["kind"], x["where"], x["packets"]) for v in f.verdicts() for x in v.get("findings", [])]

    def goes_on_for(seconds):
        time.sleep(seconds)
        known = len(f.verdicts())
        assert wait(lambda: len(f.verdicts()) > known, 30)

    f.nodes["exit"]["port"] = 7300
    for number, name in enumerate(("fw", "ids"), 1):
        f.nodes[f"{name}-witness"] = dict(role="witness", host=f"127.0.4.{number}", port=7200)
        f.chains += FUNCTION.format(name, 9100 + number)
        threading.Thread(target=function, args=(9100 + number,), daemon=True).start()
    f.boot()
    f.traffic(rate=200)
    goes_on_for(3)
    if not CONTROL:
        f.processes["fw-witness"].send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    f.operator("chain", "remove-function", "web", "fw")
    goes_on_for(15)
    socket.socket(type=socket.SOCK_DGRAM).sendto(packet(100, 1 << 40), (EDGE, 7300))
    wait(findings, 15)
    f.processes["fw-witness"].send_signal(signal.SIGCONT)
    goes_on_for(8)
    excused = {v.get("where") for v in f.verdicts() if v.get("reason") == "late_or_injected"}
    return findings() != [("inject", "ids>exit", 1)], f"findings: {findings()}; late_or_injected at: {excused}"


main(scene)
