#!/usr/bin/env python3
"""A chain is removed while its inline tagger is down, and its witness then moves to another machine. The tagger
starts again, and tags for a moment by its saved settings. Nobody tampers, so no verdict may be `tampered`.

The ledgers are paused for the tagger's first second, so that the moment is never missed; --no-pause leaves that out.
With --control the witness only restarts. With --live the chain is not removed.
"""
# Fixed: N923

import signal
import socket
import sys
import threading
import time

from fleet import CONTROL, LEDGERS, main, wait

FUNCTION = '[[chain.function]]\nname = "fw"\nwitness = "witness"\naddress = "127.0.0.1:9100"\n'
AGAIN = "web2 --tenant acme --vni 100 --tagger tagger --exit exit --egress 127.0.0.1:9000".split()


def function():
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", 9100))
    while True:
        datagram, sender = line.recvfrom(2048)
        line.sendto(datagram, (sender[0], 7201))


def scene(f):
    f.nodes["witness"] = dict(role="witness", host="127.0.4.1", port=7200)
    f.chains += FUNCTION
    threading.Thread(target=function, daemon=True).start()
    f.boot()
    f.traffic(rate=500)
    assert wait(lambda: any(v["verdict"] == "clean" for v in f.verdicts()), 30)
    f.stop("tagger", kill=True)
    if "--live" not in sys.argv:
        assert "saved, but not in effect" in f.operator("chain", "remove", "web", check=False).stderr
    f.stop("witness")
    if not CONTROL:
        f.nodes["witness"]["host"] = "127.0.4.2"
    f.install(f.init(), "witness")
    f.start("witness")
    time.sleep(5)
    paused = [] if "--no-pause" in sys.argv else [f.processes[node] for node in LEDGERS]
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    f.start("tagger")
    time.sleep(1)
    for process in paused:
        process.send_signal(signal.SIGCONT)
    ended = wait(lambda: f.operator("chain", "add", *AGAIN, check=False).returncode == 0, 25, 1)
    assert f.verdicts()
    found = [(x["kind"], x["where"], x["packets"]) for v in f.verdicts() for x in v.get("findings", [])]
    return bool(found), f"findings: {found}; the chain ended: {ended}"


main(scene)
