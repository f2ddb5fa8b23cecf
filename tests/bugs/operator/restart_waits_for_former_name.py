#!/usr/bin/env python3
"""While an inline exit is down, its chain gets a successor whose egress has another name, and the former name's zone
stops answering. The exit restarts with the cluster in touch, and must forward within 1 s. It first looks up the name
on its disk, which it has no use for, and the new one queues behind that.
With --slow both names are answered, each in 0.6 s. With --control both are answered at once.
"""
# Fixed: N1071
# Needs: priority

import os
import socket
import struct
import subprocess
import sys
import threading
import time

from fleet import CONTROL, chain, main, wait

SLOW = "--slow" in sys.argv


def serve_names(line, delays):
    def answer(query, asker):
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-3] == 1
        record = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton("127.0.0.1")
        line.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0) + question + record * is_ipv4, asker)

    while True:
        query, asker = line.recvfrom(512)
        threading.Timer(delays.get(query[13:16], 0), answer, (query, asker)).start()


def scene(f):
    for name, text in ("resolv.conf", "nameserver 127.0.0.1\n"), ("nsswitch.conf", "hosts: dns\n"):
        (f.root / name).write_text(text)
        if os.path.exists(f"/etc/{name}"):
            subprocess.run(["mount", "--bind", f.root / name, f"/etc/{name}"], check=True)
    line, delays = socket.socket(type=socket.SOCK_DGRAM), {}
    line.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_names, args=(line, delays), daemon=True).start()
    f.chains = chain().replace("127.0.0.1", "old.test")
    f.boot()
    f.traffic(vnis=[101])
    f.stop("exit", kill=True)
    (f.root / "chain.toml").write_text(chain("web-2", 101).replace("127.0.0.1", "new.test"))
    f.operator("chain", "apply", "chain.toml")
    if not CONTROL:
        delays.update({b"old": 0.6, b"new": 0.6} if SLOW else {b"old": 3600})
    time.sleep(1)
    before, started = f.arrived, time.monotonic()
    f.start("exit")
    assert wait(lambda: f.arrived > before, 30, 0.005)
    took = time.monotonic() - started
    return took > 1, f"it forwarded again after {took:.2f} s"


main(scene)
