#!/usr/bin/env python3
"""A running inline chain gets an egress by name, and the name server takes half a second. No packet may be lost.
With --exit it moves to an exit whose host is a name. With --control the new egress is an address.
"""
# Fixed: N640

import collections
import os
import socket
import struct
import subprocess
import sys
import threading
import time

from fleet import CONTROL, chain, main

EXIT, HOST = "--exit" in sys.argv, "127.0.4.2"


def serve_names(line):
    def answer(query, asker):
        question = query[12:query.index(0, 12) + 5]
        is_ipv4 = question[-3] == 1
        record = struct.pack("!HHHIH", 0xC00C, 1, 1, 60, 4) + socket.inet_aton(HOST if EXIT else "127.0.0.1")
        line.sendto(query[:2] + struct.pack("!5H", 0x8180, 1, is_ipv4, 0, 0) + question + record * is_ipv4, asker)

    while True:
        threading.Timer(0.5, answer, line.recvfrom(512)).start()


def scene(f):
    for name, text in ("resolv.conf", "nameserver 127.0.0.1\n"), ("nsswitch.conf", "hosts: dns\n"):
        (f.root / name).write_text(text)
        if os.path.exists(f"/etc/{name}"):
            subprocess.run(["mount", "--bind", f.root / name, f"/etc/{name}"], check=True)
    line = socket.socket(type=socket.SOCK_DGRAM)
    line.bind(("127.0.0.1", 53))
    threading.Thread(target=serve_names, args=(line,), daemon=True).start()
    if EXIT:
        f.nodes["exit-2"] = dict(role="exit", host="next.test", listen=HOST)
    f.boot()
    f.traffic(rate=300, seconds=8)
    time.sleep(2)
    egress = "127.0.0.1" if CONTROL else "next.test"
    (f.root / "chain.toml").write_text(chain(exit="exit-2") if EXIT else chain().replace("127.0.0.1", egress))
    f.operator("chain", "apply", "chain.toml")
    time.sleep(10)
    told = collections.Counter((v["verdict"], v.get("reason"), v["settings_version"]) for v in f.verdicts())
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost; {dict(told)}"


main(scene)
