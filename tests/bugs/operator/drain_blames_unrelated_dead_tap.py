#!/usr/bin/env python3
"""A restore has lost a chain, which its taps still forward. Another exit then dies, and its chain is moved. That exit
never had the lost chain, so `node drain` must call it safe, under a new controller too. With --control no chain is
lost.
"""
# Fixed: N513

import time

from fleet import CONTROL, LEDGERS, chain, main, wait


def scene(f):
    f.nodes |= {f"exit-{n}": dict(role="exit", host=f"127.0.2.{n}") for n in (2, 3)}
    f.chains = chain(exit="exit-2")
    f.boot()
    f.operator("backup", "monday.cwb")
    if not CONTROL:
        (f.root / "chain.toml").write_text(chain("later", 200))
        f.operator("chain", "apply", "chain.toml")
    time.sleep(1)
    f.stop(*LEDGERS)
    for node in LEDGERS:
        f.on(node, "restore", "monday.cwb")
    f.start(*LEDGERS)
    assert f.healthy()
    time.sleep(3)
    f.stop("exit-2", kill=True)
    (f.root / "chain.toml").write_text(chain(exit="exit-3"))
    f.operator("chain", "apply", "chain.toml")
    leader = f.status()["controller"]
    f.stop(leader)
    f.start(leader)
    assert wait(lambda: "controller" in f.status(), 10)
    drain = f.operator("node", "drain", "exit-2", "--wait", "20s", check=False)
    assert CONTROL or f.operator("node", "drain", "exit", "--wait", "1s", check=False).returncode == 1
    return drain.returncode != 0, drain.said


main(scene)
