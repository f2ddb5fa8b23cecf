#!/usr/bin/env python3
"""After a backup, acme's chain in the kernel is removed, and its interfaces go to a chain of globex. The backup is
restored. acme must not read of globex's connections.

With --control there is no restore. With --apply the operator applies acme's chain afterward.
"""

# Fixed: N292
# Fixed: N2041 --apply

import json
import socket
import subprocess
import sys
import threading
import time

from fleet import CONTROL, main, packet, wait

CHAIN = """
[[chain]]
tenant = "{}"
name = "{}"
vni = {}
tagger = "tagger"
tagger_at = ["entry:rx"]
exit = "exit"
exit_at = ["leaving:rx"]
"""
SECRET_PORT = 31337


def lay_wires():
    subprocess.run(["sysctl", "-qw", "net.ipv6.conf.default.disable_ipv6=1"], check=True)
    lines = {}
    for name in "entry", "leaving":
        words = f"ip link add {name} up address 02:00:00:00:00:01 type veth peer name {name}.x"
        subprocess.run(words.split(), check=True)
        subprocess.run(["ip", "link", "set", f"{name}.x", "up"], check=True)
        lines[name] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        lines[name].bind((f"{name}.x", 0))
    behind = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    behind.bind(("entry", 0x0800))

    def carry():
        while True:
            lines["leaving"].send(behind.recv(2048))

    threading.Thread(target=carry, daemon=True).start()
    return lines["entry"]


def scene(f):
    entry = lay_wires()
    f.chains = CHAIN.format("acme", "web", 100)
    f.boot()
    f.operator("backup", "monday.cwb")
    f.operator("chain", "remove", "web")
    assert wait(lambda: "(removed)" in f.operator("chain", "list", "--removed").stdout, 5)
    assert wait(lambda: all(not n.get("chains") for n in f.status()["nodes"]), 30)
    (f.root / "next.toml").write_text('[[tenant]]\nname = "globex"\n' + CHAIN.format("globex", "mail", 200))
    assert wait(lambda: f.operator("chain", "apply", "next.toml", check=False).returncode == 0, 20)

    def send():  # All of it is globex's.
        for serial in range(60000):
            entry.send(packet(0, serial, SECRET_PORT)[8:])
            time.sleep(0.003)

    threading.Thread(target=send, daemon=True).start()
    assert wait(lambda: any(verdict["packets"] for verdict in f.verdicts("mail")), 15)
    if not CONTROL:
        f.restore("monday.cwb")
    assert CONTROL or wait(lambda: "apply or remove each: acme/web" in str(f.status().get("problems")), 30)
    if "--apply" in sys.argv:
        (f.root / "former.toml").write_text(f.chains)
        f.operator("chain", "apply", "former.toml", check=False)
    time.sleep(8)
    token = (f.setup / "tenants/acme.token").read_text().strip()
    code, body = f.get("/v1/chains/web/verdicts?limit=10000", token=token)
    assert code == 200, body
    verdicts = json.loads(body)["verdicts"]
    named = [verdict for verdict in verdicts if verdict.get("src_port") == SECRET_PORT]
    shown = [[verdict[key] for key in ("src_ip", "src_port", "dest_ip", "dest_port")] for verdict in named[:1]]
    packets = sum(verdict["packets"] for verdict in verdicts)
    return packets > 0, (
        f"acme, which sent nothing, reads verdicts on {packets} packets, and {len(named)} name globex's "
        f"connection: {shown}"
    )


main(scene)
