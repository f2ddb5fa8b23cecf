"""An exit returns with a disk from before a VNI changed hands, while a verifier of its server is paused.

The ledger is up and the exit can reach it, but asks only through that verifier. After 0.6 s it sends the new tenant's
packets to the former one. With `--control` the verifier runs.
"""

# Fixed: N1001

import shutil
import socket
import subprocess
import time
from pathlib import Path

from rig import CONTROL, EGRESS, HOST, Chain, Rig, main, need, udp

FORMER = 9300


class FormerChain(Chain):
    def toml(self):
        return super().toml().replace(f"{HOST}:{EGRESS}", f"{HOST}:{FORMER}")


def job():
    chain = FormerChain("web", [])

    def restart():
        rig.kill("exit")
        shutil.rmtree(disk)
        shutil.copytree(old, disk)
        rig.pause("verifier-1", not CONTROL)
        rig.start("exit")

    with Rig(chain) as rig, socket.socket(type=socket.SOCK_DGRAM) as former:
        former.bind((HOST, FORMER))
        former.setblocking(False)
        disk, old = Path(rig.folder, "chainwitness-data/state/exit"), Path(rig.folder, "old")
        with rig.stopped("exit"):
            shutil.copytree(disk, old)
        rig.cli("chain", "remove", "web")
        text = Chain.toml(chain).replace('tenant = "t"', 'tenant = "u"').replace('"web"', '"theirs"')
        Path(rig.folder, "new.toml").write_text('[[tenant]]\nname = "u"\n' + text)
        while True:
            try:
                rig.cli("chain", "apply", "new.toml")
                break
            except subprocess.CalledProcessError:
                need(rig.now() < 40, "the VNI did not come free")
                time.sleep(1)
        start = rig.now() + 4
        rig.stream(chain, 2000, start, start + 5, lambda n: udp(4000, b"tenant u's packet %d" % n))
        rig.later(start + 2, restart)
        rig.run(start + 6)
        leaked = 0
        try:
            while b"tenant u's" in former.recv(2000):
                leaked += 1
        except BlockingIOError:
            pass
    need(len(chain.delivered) > 2000, f"{len(chain.delivered)} packets reached their own tenant")
    print(f"{len(chain.delivered)} of tenant u's packets reached it, and {leaked} reached tenant t")
    return leaked


main(job)
