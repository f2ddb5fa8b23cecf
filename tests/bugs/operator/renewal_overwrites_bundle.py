#!/usr/bin/env python3
"""A new bundle is copied to a running server, whose certificates renew before it is restarted. The bundle must hold.

By default the bundle is of a new authority. With --capacity it raises the verifier's capacity instead.
With --late it is copied when over half of its life has passed.
"""
# Fixed: N261
# Fixed: N261 --capacity
# Fixed: H606 --capacity --late

import subprocess
import sys
import time

from fleet import CONTROL, main


def scene(f):
    late = "--late" in sys.argv
    f.head += f'certificate_life = "{90 if late else 40}s"\n'
    f.boot()
    edge = ["tagger", "exit", "verifier"]
    if "--capacity" in sys.argv:
        f.nodes["verifier"]["capacity_pps"] = 7654321
        bundles = f.init()
    else:
        bundles = f.init("--new-authority")
    time.sleep(46 if late else 0)
    f.install(bundles, *edge)
    time.sleep(0 if CONTROL else 16 if late else 10)
    f.stop()
    f.install(bundles, *(node for node in f.nodes if node not in edge))
    f.start()
    healthy = f.healthy(20)
    held = f.folder("verifier") / "identities/verifier.pem"
    text = subprocess.run(["openssl", "x509", "-noout", "-text", "-in", held], capture_output=True, text=True).stdout
    kept = "--capacity" not in sys.argv or "7654321" in text
    return not (healthy and kept), f"healthy: {healthy}; capacity kept: {kept}; {f.status().get('problems')}"


main(scene)
