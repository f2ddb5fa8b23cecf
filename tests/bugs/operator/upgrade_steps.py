#!/usr/bin/env python3
"""Follows the upgrade steps of docs/upgrading.md under traffic. Every verdict must be kept, and new ones must follow.

$CHAINWITNESS_OLD is the release to upgrade from; by default it is this one. A flag names the way of installing:
--copies (of the set-up folder), --bundles, --up or --units (both in one folder). With --restart the steps are those
from 0.3.0, which need no new certificates.
"""

# Fixed: F1 --copies

import os
import shutil
import sys
import time

from fleet import NEW, main, wait

WAY = next(word for word in sys.argv if word in ("--copies", "--bundles", "--up", "--units"))


def commands(f):
    """What runs where, ledger nodes first."""
    if WAY == "--up":
        return {"up": ["up", f.settings]}
    if WAY == "--units":
        return {node: ["run", node, "--settings", f.settings] for node in f.nodes}
    hosts = {keys["host"]: node for node, keys in f.nodes.items()}
    shared = {node: [f.settings, "--host", host] if WAY == "--copies" else [] for host, node in hosts.items()}
    return {node: ["up", *words, "--data-dir", f.folder(node)] for node, words in shared.items()}


def all_up(f):
    return wait(lambda: all(node.get("up") for node in f.status().get("nodes", [{}])), 60)


def install(f):
    f.write_settings()
    if WAY == "--bundles":
        f.install(f.init())
    elif WAY != "--up":
        f.run("init", f.settings)
    for label, words in commands(f).items():
        if WAY == "--copies":
            shutil.copytree(f.setup, f.folder(label))
    for label, words in commands(f).items():
        f.spawn(label, *words)


def upgrade(f):
    f.program = NEW
    certify = "--restart" not in sys.argv
    bundles = f.init() if certify and WAY in ("--copies", "--bundles") else None
    if certify and WAY == "--units":
        f.run("init", f.settings)
    for label, words in commands(f).items():
        if bundles:
            f.install(bundles, label)
        f.stop(label)
        f.spawn(label, *words)
        time.sleep(1)


def scene(f):
    f.program = os.environ.get("CHAINWITNESS_OLD", NEW)
    install(f)
    assert all_up(f), f.status()
    f.traffic()
    f.operator("tenant", "add", "later")
    assert wait(lambda: len(f.verdicts()) >= 8, 60)
    before = f.verdicts()
    upgrade(f)
    healthy = f.healthy(60)
    count = len(wait(f.verdicts, 30))
    grew = wait(lambda: any(verdict["packets"] for verdict in f.verdicts()[count:]), 60)
    after = wait(f.verdicts, 30)
    fields = ("sequence", "flow", "block", "verdict", "packets", "first_time", "last_time")
    kept = sum(all(old[name] == new[name] for name in fields) for old, new in zip(before, after))
    odd = [v for n, v in enumerate(after) if v["sequence"] != n or v["verdict"] == "tampered"]
    tenant = "later" in f.operator("tenant", "list", check=False).stdout
    versions = {node["version"] for node in f.status().get("nodes", [])}
    good = healthy and grew and kept == len(before) and not odd and tenant
    return not good or versions != {f.run("--version").stdout.split()[1]}, (
        f"{kept} of {len(before)} verdicts kept; out of place or tampered: {odd[:1]}; new ones: {grew}; "
        f"tenant kept: {tenant}; healthy: {healthy}; versions: {versions}; {f.arrived} of {f.sent} packets arrived"
    )


main(scene)
