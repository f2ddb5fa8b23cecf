"""Verdicts fill the ledgers' disk. `status` must say so, `retention` must still work, and erasing must make room
for new verdicts with no other help. Control: the disk has room.
"""
# Fixed: G32
# Needs: cores

import os
import socket
import subprocess

from fleet import CONTROL, main, paced, packet, wait

DISK = 1200 << 20


def scene(f):
    def is_short():
        return "no room for verdicts" in f.operator("status", check=False).said

    def saved():
        return int(f.page(query="last=0")["cursor"].split(".")[1])

    f.head, f.chains = "groups = 1\n", f.chains + 'flows = "connection"\n'
    disk = f.root / "machines"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "tmpfs", disk], check=True)
    f.boot()
    room = os.statvfs(disk)
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, 1 if CONTROL else room.f_bavail * room.f_frsize - DISK // 10 - (2 << 20))
    out = socket.socket(type=socket.SOCK_DGRAM)
    for serial in paced(3000, 5 if CONTROL else 90):
        out.sendto(packet(100, serial, 1024 + serial % 60000), f.tagger)
        if serial % 3000 == 0 and is_short():
            break
    told, before = is_short(), saved()
    done = f.operator("retention", "1s", "--tenant", "acme", "--yes", check=False)
    f.traffic(rate=20)
    resumed = wait(lambda: f.page()["expired"] and not is_short() and saved() > before, 70)
    hours = f.operator("hours", "web").stdout
    good = told != CONTROL and done.returncode == 0 and resumed and "packets" in hours
    return not good, f"told: {told}; {done.said!r}; resumed: {resumed}; {hours!r}"


main(scene)
