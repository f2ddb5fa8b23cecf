"""The verifiers' machine is suspended for 9 ms, again and again. Untouched packets read as tampered.

Each time the processes are stopped for 30 ms and their clock loses 9 of them, so it never runs backwards.
With `--control` it loses none. The naps are aimed between the polls of the last witness and of the exit.
"""

# Fixed: N431

import os
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

from clock_rig import ClockRig
from rig import CONTROL, Chain, findings, main, need, outcomes, udp

LOST, END = 0 if CONTROL else 9_000_000, 25
VERIFIERS = "verifier-1", "verifier-2"


def job():
    chain, naps = Chain("web", ["", ""]), []

    def nap():
        naps.append(rig.now())
        for node in VERIFIERS:
            rig.pause(node)
        time.sleep(0.03)
        for node in VERIFIERS:
            with open(Path(rig.folder, node + ".clock"), "r+b") as clock:
                clock.write(struct.pack("q", len(naps) * LOST))
            rig.pause(node, False)

    def watch():
        listening = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
        ports = [int(row.split()[3].split(":")[-1]) for row in listening if f"pid={rig.nodes['witness-2'].pid}," in row]
        with socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP) as line:
            while rig.now() < END - 1:
                packet = line.recv(100)
                is_answer = int.from_bytes(packet[20:22], "big") in ports and len(packet) > 60
                if is_answer and rig.now() > max(naps, default=1) + 0.9:
                    time.sleep(0.001)
                    nap()

    with ClockRig(chain) as rig:
        rig.stream(chain, 300, 0, END, lambda n: udp(3000, os.urandom(24)))
        threading.Thread(target=watch, daemon=True).start()
        rig.run(END + 4)
        rows = rig.verdicts(chain)
    need(len(chain.delivered) >= 300 * END, f"{len(chain.delivered)} packets were delivered")
    need(len(naps) > 10, f"{len(naps)} naps")
    print(f"all were delivered untouched: {outcomes(rows)}, findings {findings(rows)}")
    return findings(rows)


main(job)
