#!/usr/bin/env python3
"""`node drain --wait 60s` of a tap must wait for a move that has begun, and for a chain that was removed.
Default: `chain remove`, then drain at once. --move: the chain is moved to a new exit that is paused for a while.
With --control the drain comes only when the removal or move is over.
"""

# Fixed: N651
# Fixed: N651 --move

import signal
import sys
import threading
import time

from fleet import CONTROL, chain, main


def scene(f):
    f.nodes |= {f"exit-{n}": dict(role="exit", host=f"127.0.2.{n}") for n in (2, 3)}
    f.chains = chain(exit="exit-2")
    f.boot()
    if "--move" in sys.argv:
        new = f.processes["exit-3"]
        new.send_signal(signal.SIGSTOP)
        (f.root / "chain.toml").write_text(chain(exit="exit-3"))
        f.operator("chain", "apply", "chain.toml", check=False)
        threading.Timer(3, new.send_signal, [signal.SIGCONT]).start()
    else:
        f.operator("chain", "remove", "web")
    time.sleep(20 * CONTROL)
    drain = f.operator("node", "drain", "exit-2", "--wait", "50s", check=False)
    return drain.returncode != 0, drain.said


main(scene)
