#!/usr/bin/env python3
"""Copies of group 0, as `backup` reads them, pass through a gateway while its server is expelled. No key that the
gateway saw may stay in use. With --remove the gateway is put out by `node remove`. With --control the copies end
just before the command.
"""
# Fixed: N920
# Fixed: N920 --remove

import base64
import json
import struct
import sys
import threading
import time

from fleet import CONTROL, main, wait

GATEWAYS = {f"front-{n}": f"127.0.3.{n}" for n in range(2, 26)}


def fields(data):
    """The length-delimited fields of a protobuf message."""
    at = 0

    def varint():
        nonlocal at
        value = shift = 0
        while True:
            at += 1
            value |= (data[at - 1] & 127) << shift
            shift += 7
            if data[at - 1] < 128:
                return value

    while at < len(data):
        tag = varint()
        size = {0: lambda: varint() * 0, 1: lambda: 8, 2: varint, 5: lambda: 4}[tag & 7]()
        at += size
        if tag & 7 == 2:
            yield tag >> 3, data[at - size : at]


def key_in_backup(f, name, gateway):
    f.operator("backup", f.root / name, "--gateway", f"http://{gateway}:7602")
    data = (f.root / name).read_bytes()[len("ChainWitness backup 1\n") + 8 :]
    size, group = struct.unpack_from("<II", data)
    rows = [dict(fields(row)) for number, row in fields(data[8 : 8 + size]) if number == 4]
    (record,) = [row[2] for row in rows if row[1].startswith(b"c")]
    return dict(fields(dict(fields(record))[1]))[6]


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
