#!/usr/bin/env python3
"""Copies of group 0, as `backup` reads them, pass through a gateway while its server is expelled. No key that the
gateway saw may stay in use. With --remove the gateway is put out by `node remove`. With --control the copies end
just before the command.
"""
# Fixed: N920
# Fixed: N920 --remove

import base64
import json
import sys
import threading
import time

from backups import fields, key_in_backup
from fleet import CONTROL, main, wait

GATEWAYS = {f"front-{n}": f"127.0.3.{n}" for n in range(2, 26)}


def scene(f):
    def copy(host, number, over, seen):
        while not over.is_set():
            try:
                code, body = f.get(f"/v1/operator/backup/0/{number}/0", host)
            except Exception:
                continue
            rows = json.loads(body)["rows"] if code == 200 else []
            for row in rows:
                if base64.b64decode(row["key"]).startswith(b"c"):
                    seen.add(dict(fields(dict(fields(base64.b64decode(row["value"])))[1]))[6])

    f.nodes |= {name: dict(role="gateway", host=host) for name, host in GATEWAYS.items()}
    f.boot()
    for name, host in GATEWAYS.items():
        over, seen = threading.Event(), set()
        readers = [threading.Thread(target=copy, args=(host, n, over, seen), daemon=True) for n in range(1, 7)]
        for reader in readers:
            reader.start()
        assert wait(lambda: seen, 5, 0.1), "no copy was read"
        if CONTROL:
            over.set()
            time.sleep(0.3)
        words = ("node", "remove", name) if "--remove" in sys.argv else ("server", "expel", host)
        said = f.operator(*words, "--gateway", "http://127.0.3.1:7602").said
        time.sleep(0.3)
        over.set()
        if not wait(lambda: key_in_backup(f, f"{time.time_ns()}.cwb", "127.0.3.1") not in seen, 5):
            return True, f"{said}; but the key in use 5 s later has passed through {name}, which saw {len(seen)} keys"
    return False, "no key that a gateway saw stayed in use"


main(scene)
