#!/usr/bin/env python3
"""A chain is moved to another exit while its tagger is paused, so the old exit is still leaving. `node drain` must wait
for that, and not tell the operator to move the chain. With --control the tagger is not paused, and the move is over.
"""
# Fixed: N621

import signal
import threading
import time

from fleet import CONTROL, chain, main


def scene(f):
    f.nodes |= {f"exit-{n}": dict(role="exit", host=f"127.0.2.{n}") for n in (2, 3)}
    f.chains = chain(exit="exit-2")
    f.boot()
    tagger = f.processes["tagger"]
    if not CONTROL:
        tagger.send_signal(signal.SIGSTOP)
    (f.root / "chain.toml").write_text(chain(exit="exit-3"))
    f.operator("chain", "apply", "chain.toml", check=False)
    if CONTROL:
        time.sleep(5)
    threading.Timer(3, tagger.send_signal, [signal.SIGCONT]).start()
    drain = f.operator("node", "drain", "exit-2", "--wait", "60s", check=False)
    return drain.returncode != 0, drain.said


main(scene)
