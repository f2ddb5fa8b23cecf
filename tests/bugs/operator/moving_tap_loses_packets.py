#!/usr/bin/env python3
"""An inline exit moves to another machine as the manual says: it is started there under its name, from a new bundle.
The old one runs on for 5 s. No packet may be lost.
With --control the new machine's exit has a new name, and `chain apply` moves the chain.
"""
# Fixed: N356

import time

from fleet import CONTROL, chain, main


def scene(f):
    f.nodes["exit"]["host"] = "127.0.4.1"
    f.boot()
    f.traffic(rate=500, seconds=10)
    time.sleep(3)
    assert f.arrived > 500
    f.processes["old"] = f.processes.pop("exit")
    name = "exit-2" if CONTROL else "exit"
    f.nodes[name] = dict(role="exit", host="127.0.4.2")
    f.install(f.init(), name)
    f.start(name)
    if CONTROL:
        time.sleep(1)
        (f.root / "chain.toml").write_text(chain(exit=name))
        f.operator("chain", "apply", "chain.toml")
    time.sleep(5)
    f.stop("old")
    time.sleep(5)
    assert "exit moved" in f.operator("incidents").stdout
    return f.arrived < f.sent, f"{f.sent - f.arrived} of {f.sent} packets were lost"


main(scene)
