#!/usr/bin/env python3
"""A gateway's certificate is near its end by the wall clock, as after a step forward. It must be renewed at once.

No clock is stepped here. The file is replaced by one with a short life, which the gateway reads in the same way.
"""
# Fixed: F110

from fleet import main, wait


def scene(f):
    f.boot()
    own = f.folder("gateway") / "identities/gateway.pem"
    f.head += 'certificate_life = "1h"\n'
    short = (f.init() / f.nodes["gateway"]["host"] / "identities/gateway.pem").read_bytes()
    own.write_bytes(short)
    renewed = wait(lambda: own.read_bytes() != short, 60)
    return not renewed, f"the certificate was {'' if renewed else 'not '}renewed"


main(scene)
