"""Reads a chain's key out of a backup."""

import struct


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
