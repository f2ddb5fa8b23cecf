"""B17, X9, X14: after `server expel`, server B opens a new connection to a ledger node, and to acme's tagger. It sends
pings, and reads nothing. Each is answered and queued, past the limit of 64 MiB and with no end. The nodes have 1 GiB
each here. --control: it reads the answers.
"""

# Fixed: F34

import resource
import struct
import time

from fleet import CONTROL, main
from two_servers import A, B, FIND_LEADER, LEDGERS, PULL, Link, Refused, boot

PINGS = struct.pack("<IIBB", 0, 0, 3, 0) * 100_000


def peak_mib(process):
    with open(f"/proc/{process.pid}/status") as lines:
        return next((int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM")), 0)


def scene(rig):
    boot(rig)
    assert rig.operator("server", "expel", B).returncode == 0
    rig.kill("tagger-b", "exit-b", "verifier-b")
    time.sleep(2)
    seen, stands = [], False
    for name, host, port in ("ledger-1", LEDGERS["ledger-1"], 7500), ("tagger-a", A, 7100):
        node = rig.processes[name]
        resource.prlimit(node.pid, resource.RLIMIT_DATA, (1 << 30, 1 << 30))
        link, before, most, sent, end = Link(rig, host, port), peak_mib(node), 0, 0, time.monotonic() + 60
        try:
            link.call(PULL if port == 7100 else FIND_LEADER, b"\0" * 4)
        except (Refused, OSError) as error:
            said = str(error)
        try:
            while sent < 1000 and time.monotonic() < end:
                link.line.sendall(PINGS)
                sent, most = sent + 1, max(most, peak_mib(node))
                CONTROL and link.take(len(PINGS))
        except OSError:
            time.sleep(1)
        stands |= node.poll() is not None or most > before + 400
        seen.append(
            f'{name} says "{said}", then after {sent} MB of pings went from {before} to {most} MiB, and '
            + (f"stopped: {rig.log(name).split()[-1]}" if node.poll() is not None else "runs")
        )
    return stands, "; ".join(seen)


main(scene)
