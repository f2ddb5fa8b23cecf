#!/usr/bin/env python3
"""A new cluster's bundles are copied over machines on which another has run, with the same nodes and another chain.
The new cluster must be healthy, and carry and judge its own chain's packets.
"""
# Fixed: H604

import shutil

from fleet import chain, main, wait


def scene(f):
    f.chains = chain("trial", 200)
    f.boot()
    for _ in range(5):
        f.operator("chain", "rotate-key", "trial")
    f.stop()
    shutil.rmtree(f.setup)
    f.chains = chain()
    f.install(f.init())
    f.start()
    healthy = f.healthy()
    f.traffic()
    works = healthy and wait(lambda: f.arrived and any(verdict["packets"] for verdict in f.verdicts()), 30)
    return not works, f.status()["health"]


main(scene)
