#!/usr/bin/env python3
"""A successor chain has its egress by name, and the name server takes half a second. The sender switches as soon as
`chain apply` has succeeded, and no packet may be lost. With --exit it has an exit whose host is a name.
With --in-place the running chain gets that egress. With --control the new egress is an address.
"""
# Fixed: N640
# Fixed: N640 --in-place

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
    egress = "127.0.0.1" if CONTROL or EXIT else "next.test"
    name, vni = ("web", 100) if "--in-place" in sys.argv else ("web-2", 101)
    (f.root / "chain.toml").write_text(chain(name, vni, exit="exit-2" if EXIT else "exit").replace("127.0.0.1", egress))
    if name == "web":
        f.traffic(seconds=4)
    f.operator("chain", "apply", "--wait", "chain.toml")
    if name != "web":
        f.traffic(vnis=[vni], seconds=4)
    time.sleep(8)
    told = collections.Counter((v["verdict"], v.get("reason"), v["settings_version"]) for v in f.verdicts(name))
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost; {dict(told)}"


main(scene)
