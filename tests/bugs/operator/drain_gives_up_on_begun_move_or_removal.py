#!/usr/bin/env python3
"""`node drain --wait 60s` of a tap must wait for a chain that has just been removed.
With --control the drain comes only when the removal is over.
"""

# Fixed: N651

import time

from fleet import CONTROL, chain, main


def scene(f):
    f.nodes["exit-2"] = dict(role="exit", host="127.0.2.2")
    f.chains = chain(exit="exit-2")
    f.boot()
    f.operator("chain", "remove", "web")
    time.sleep(20 * CONTROL)
    drain = f.operator("node", "drain", "exit-2", "--wait", "50s", check=False)
    return drain.returncode != 0, drain.said


main(scene)
