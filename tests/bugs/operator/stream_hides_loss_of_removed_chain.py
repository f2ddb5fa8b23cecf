#!/usr/bin/env python3
"""As N357: a chain has tampered verdicts and is then removed, and its verdict group goes back to a backup from before
them. `observe --follow --all` and `incidents` must tell of the loss, as a plain read now does.
With --control the chain is not removed.
"""

# Fixed: N412

import socket
import subprocess
import time

from fleet import CONTROL, EDGE, ledger, main, packet, wait


def scene(f):
    def members(number):
        (group,) = (group for group in f.status()["groups"] if group.get("id", 0) == number)
        return {replica["node"] for replica in group["replicas"]}

    def tampered():
        return [v for v in f.verdicts() if v["verdict"] == "tampered"]

    def follow(*words):
        command = ["timeout", "3", f.program, *words, "--follow", "--data-dir", f.setup]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout

    f.nodes |= ledger(6) | ledger(7)
    f.head = "groups = 1\n"
    f.boot()
    f.traffic()
    assert wait(f.verdicts, 30)
    kept = min(members(0) - members(1))
    f.operator("backup", "monday.cwb")
    time.sleep(2)
    for serial in range(5):
        socket.socket(type=socket.SOCK_DGRAM).sendto(packet(100, 10**9 + serial), (EDGE, 7300))
    assert wait(tampered, 15)
    if not CONTROL:
        f.operator("chain", "remove", "web")
    time.sleep(15)
    cursor = f.page()["cursor"]
    assert kept in members(0) - members(1)
    f.restore("monday.cwb", f.folder(kept) / "state" / kept / "store")
    assert f.healthy(40), f.status()
    time.sleep(5)
    assert not tampered()
    said = {
        "observe --follow --all": follow("observe", "web", "--all"),
        "incidents --all": f.operator("incidents", "--all", check=False).said,
    }
    for command, text in said.items():
        print(f"{command}: {text[-600:]}")
    notes = follow("observe", "web", "--cursor", cursor).count("note:")
    silent = [command for command, text in said.items() if "lost" not in text]
    saw = f"silent on the loss: {silent}; a stream from a lost cursor gave {notes} notes in 3 s"
    return bool(silent) or notes != 1, saw


main(scene)
