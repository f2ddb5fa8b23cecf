#!/usr/bin/env python3
"""A backup, with every chain's key, passes through a gateway. That gateway's server is then expelled. No key that it
saw may stay in use. With --control the expelled server is the verifier's, and the same check must pass.
"""
# Fixed: N881

import time

from backups import key_in_backup
from fleet import CONTROL, FRONT, main


def scene(f):
    f.nodes["verifier"]["host"] = "127.0.4.1"
    f.nodes["gateway"]["server"] = "front"
    f.nodes["other"] = dict(role="gateway", host="127.0.3.2")
    f.boot()
    seen = key_in_backup(f, "before.cwb", FRONT)
    said = f.operator("server", "expel", "127.0.4.1" if CONTROL else "front").said
    time.sleep(5)
    stays = key_in_backup(f, "after.cwb", "127.0.3.2") == seen
    return stays, f"{said}; the key that passed through the gateway is still in use: {stays}"


main(scene)
