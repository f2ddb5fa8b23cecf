"""B17, X9, X14: after `server expel`, server B opens a new connection to a ledger node, and to acme's tagger. It sends
pings, and reads nothing. Each is answered and queued, past the limit of 64 MiB and with no end. The nodes have 1 GiB
each here. --control: it reads the answers.
"""

# Fixed: F34

import struct
import time

from rig import A, B, CONTROL, FIND_LEADER, LEDGERS, Link, PULL, Refused, main

PINGS = struct.pack("<IIBB", 0, 0, 3, 0) * 100_000


def scene(rig):
    rig.boot()
    assert rig.operator("server", "expel", B).returncode == 0
    rig.kill("tagger-b", "exit-b", "verifier-b")
    time.sleep(2)
    seen, stands = [], False
    for name, host, port in ("ledger-1", LEDGERS["ledger-1"], 7500), ("tagger-a", A, 7100):
        rig.limit_memory(1024, name)
        link, before, most, sent, end = Link(rig, host, port), rig.mib(name), 0, 0, time.monotonic() + 60
        try:
            link.call(PULL if port == 7100 else FIND_LEADER, b"\0" * 4)
        except (Refused, OSError) as error:
            said = str(error)
        try:
            while sent < 1000 and time.monotonic() < end:
                link.line.sendall(PINGS)
                sent, most = sent + 1, max(most, rig.mib(name))
                CONTROL and link.take(len(PINGS))
        except OSError:
            time.sleep(1)
        stands |= name in rig.dead() or most > before + 400
        seen.append(
            f'{name} says "{said}", then after {sent} MB of pings went from {before} to {most} MiB, and '
            + (f"stopped: {rig.log(name).split()[-1]}" if name in rig.dead() else "runs")
        )
    return stands, "; ".join(seen)


main(scene)
