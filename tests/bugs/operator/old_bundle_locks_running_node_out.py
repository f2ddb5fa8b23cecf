#!/usr/bin/env python3
"""A server runs for longer than `certificate_life`, renewing by itself. Its first bundle is then copied over its data
folder again, as a deployment tool would. Nothing is restarted. The running nodes must stay in the cluster.

With --control nothing is copied.
"""
# Fixed: N269

import time

from fleet import CONTROL, main


def scene(f):
    f.head += 'certificate_life = "60s"\n'
    bundles = f.init()
    f.install(bundles)
    f.start()
    assert f.healthy()
    f.traffic()
    time.sleep(68)
    assert f.healthy()
    if not CONTROL:
        f.install(bundles, "tagger")
    time.sleep(25)
    count = len(f.verdicts())
    time.sleep(6)
    new = len(f.verdicts()) - count
    status = f.status()
    print(f.log("tagger")[-700:])
    return status["health"] != "healthy" or not new, f"{status['health']} {status.get('problems')}; {new} new verdicts"


main(scene)
