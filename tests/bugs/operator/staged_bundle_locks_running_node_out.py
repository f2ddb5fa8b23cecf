#!/usr/bin/env python3
"""The operator gives a machine a `server` name, and copies its new bundle over, to restart the nodes later.
The running nodes must stay in the cluster meanwhile. With --control the new bundle has no change.
"""
# Fixed: N269

import time

from fleet import CONTROL, main


def scene(f):
    f.head += 'certificate_life = "60s"\n'
    f.boot()
    f.traffic()
    for node in () if CONTROL else ("tagger", "exit", "verifier"):
        f.nodes[node]["server"] = "edge-1"
    f.install(f.init(), "tagger")
    time.sleep(25)
    count = len(f.verdicts())
    time.sleep(6)
    new = len(f.verdicts()) - count
    status = f.status()
    print(f.log("tagger")[-500:])
    return status["health"] != "healthy" or not new, f"{status['health']} {status.get('problems')}; {new} new verdicts"


main(scene)
