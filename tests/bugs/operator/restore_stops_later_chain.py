#!/usr/bin/env python3
"""A chain is removed, a backup is taken 2 s later, and the chain is then added again. The backup is restored under
traffic. The later chain's inline taps must forward every packet until they are restarted with their new bundle, and
every one after that. Their drain must not be called safe. With --control the backup is taken 15 s after the removal.
"""
# Fixed: N358

import time

from fleet import CONTROL, chain, main, wait

SERVER = ("tagger", "exit", "verifier")


def scene(f):
    f.boot()
    f.operator("chain", "remove", "web")
    time.sleep(15 if CONTROL else 2)
    f.operator("backup", "monday.cwb")
    (f.root / "chain.toml").write_text(chain())
    assert wait(lambda: f.operator("chain", "apply", "chain.toml", check=False).returncode == 0, 30, 1)
    time.sleep(1)
    f.traffic()
    assert wait(f.verdicts, 20)
    bundles = f.restore("monday.cwb", late=SERVER)
    time.sleep(8)
    before = f.lost()
    f.change_over(bundles, *SERVER)
    time.sleep(1)
    in_restart = f.lost()
    assert wait(lambda: "add each again: acme/web" in str(f.status().get("problems")), 20), f.status()
    safe = f.operator("node", "drain", "exit", "--wait", "5s", check=False).returncode == 0
    f.operator("node", "undrain", "exit")
    f.operator("chain", "apply", "chain.toml")
    healthy = f.healthy()
    after = f.lost() - in_restart
    saw = f"lost before, in and after the restart: {before}, {in_restart}, {after}; safe: {safe}; healthy: {healthy}"
    return bool(before or after or safe or not healthy), saw


main(scene)
