#!/usr/bin/env python3
"""A bundle with a lower `capacity_pps` is copied to a running server. Its verifier must stay in the cluster."""
# Fixed: H607

from fleet import main, wait


def scene(f):
    f.head += 'certificate_life = "90s"\n'
    f.boot()
    f.nodes["verifier"]["capacity_pps"] = 500_000
    f.install(f.init(), "verifier")
    assert wait(lambda: "restart this node" in f.log("verifier") or "refuses this node" in f.log("verifier"), 60)
    return "refuses this node" in f.log("verifier") or not f.healthy(), f.log("verifier")[-300:]


main(scene)
