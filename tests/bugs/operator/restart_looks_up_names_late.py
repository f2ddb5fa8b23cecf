#!/usr/bin/env python3
"""An inline exit whose egress is a name restarts with the cluster unreachable, and the name server takes half a
second. It must forward within 1 s, but asks for the name only after its 0.6 s of waiting for the cluster. The quickest
of three restarts counts. With --control the cluster is in touch.
"""
# Fixed: N1002
# Needs: priority

import os
import signal
import socket
import struct
import subprocess
import threading
import time

from fleet import CONTROL, LEDGERS, main, wait


def serve_names(line):
    def answer(query, asker):
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-3] == 1
        record = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton("127.0.0.1")
        line.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0) + question + record * is_ipv4, asker)

    while True:
        threading.Timer(0.5, answer, line.recvfrom(512)).start()


def scene(f):
    def restart():
        f.stop("exit", kill=True)
        time.sleep(0.3)
        before, started = f.arrived, time.monotonic()
        f.start("exit")
        assert wait(lambda: f.arrived > before, 5, 0.005)
        return time.monotonic() - started

    for name, text in ("resolv.conf", "nameserver 127.0.0.1\n"), ("nsswitch.conf", "hosts: dns\n"):
        (f.root / name).write_text(text)
        if os.path.exists(f"/etc/{name}"):
            subprocess.run(["mount", "--bind", f.root / name, f"/etc/{name}"], check=True)
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_names, args=(line,), daemon=True).start()
    f.chains = f.chains.replace("127.0.0.1", "next.test")
    f.boot()
    f.traffic()
    assert wait(lambda: f.arrived > 300, 10)
    for node in [] if CONTROL else LEDGERS:
        f.processes[node].send_signal(signal.SIGSTOP)
    quickest = min(restart() for _ in range(3))
    return quickest > 1, f"it forwarded again after {quickest:.2f} s"


main(scene)
