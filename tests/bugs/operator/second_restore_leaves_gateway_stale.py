#!/usr/bin/env python3
"""Monday's backup has the chain `old`. By Tuesday's, `old` has been removed, and `brief` added and removed. Monday's is
restored by mistake, and then Tuesday's. The gateway must show both as removed, with Tuesday's verdicts, and say
that their names may have lost later ones. With --control only Tuesday's is restored.
"""
# Fixed: N503

import json
import time

from fleet import CONTROL, chain, main, wait


def restore(f, backup):
    f.restore(backup)
    assert wait(f.verdicts_since_restore, 30)
    time.sleep(6)


def view(f):
    listed = {c["name"]: c["removed"] for c in json.loads(f.get("/v1/chains")[1])["chains"]}
    seen = {}
    for name in "old", "brief":
        page = f.page(name)
        state = {True: "removed", False: "LIVE", None: "NOT LISTED"}[listed.get(name)]
        seen[name] = (state, page.get("error") or len(page["verdicts"]), page.get("freshness", {}).get("behind"))
    return seen


def scene(f):
    f.chains = chain() + chain("old", 101)
    f.boot()
    f.traffic(vnis=(100, 101, 102), rate=100)
    f.operator("backup", "monday.cwb")
    (f.root / "chain.toml").write_text(chain("brief", 102))
    f.operator("chain", "apply", "chain.toml")
    assert wait(lambda: len(f.verdicts("brief")) > 3, 20)
    for name in "old", "brief":
        f.operator("chain", "remove", name)
    time.sleep(15)
    f.operator("backup", "tuesday.cwb")
    tuesday = view(f)
    if not CONTROL:
        restore(f, "monday.cwb")
    restore(f, "tuesday.cwb")
    time.sleep(10)
    now, health = view(f), f.status()["health"]
    lost = [name for name in now if f.page(name).get("lost")]
    return now != tuesday or lost != ["old", "brief"], (
        f"(state, verdicts, behind) at the backup: {tuesday}; after, with status {health}: {now}; lost: {lost}"
    )


main(scene)
