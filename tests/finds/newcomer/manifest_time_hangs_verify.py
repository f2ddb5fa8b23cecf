"""H1004. docs/captures.md, exit code 2: "An error: a damaged file ...". A manifest is not authenticated.
Trigger: the manifest's last run that has packets, and any after it, are dated 20 years later, with right CRCs.
One packet is missing from the exit's capture.
Control: the manifest is written again unchanged."""

# Fixed: H1004
# Needs: cores
import struct
import subprocess
import zlib

from harness import CONTROL, frame, main, run


def varint(data, at):
    value = shift = 0
    while True:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return value, at


def packed(value):
    return bytes([value & 127 | 128]) + packed(value >> 7) if value > 127 else bytes([value])


def later(record, seconds):
    """A run begins with its flags, its count, and minus its time in ms or us."""
    flags, at = varint(record, 0)
    _, at = varint(record, at)
    before, end = varint(record, at)
    return record[:at] + packed((before - seconds * (10**3 if flags & 1 else 10**6)) % 2**64) + record[end:]


def scene():
    with open("in.pcap", "wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for i in range(300):
            file.write(
                struct.pack("<4I", 1800000000 + i * 7 // 1000, i * 7 % 1000 * 1000, 92, 92)
                + frame(i, port=1000 if i % 2 else i)
            )
    run("keygen", "key")
    run("tag", "in.pcap", "--key", "key", "--out", "tagged.pcap", "--manifest", "manifest")
    tagged = open("tagged.pcap", "rb").read()
    with open("exit.pcap", "wb") as file:
        file.write(tagged[: 24 + 108 * 110] + tagged[24 + 108 * 111 :])
    data, records, at = open("manifest", "rb").read(), [], 8
    while at < len(data):
        (size,) = struct.unpack_from("<I", data, at)
        records.append(data[at + 8 : at + 8 + size])
        at += 8 + size
    runs = range(1, len(records) - 1)
    last = max(i for i in runs if varint(records[i], varint(records[i], 0)[1])[0] > 0)
    for i in range(last, len(records) - 1):
        records[i] = later(records[i], 0 if CONTROL else 20 * 365 * 86400)
    with open("changed", "wb") as file:
        file.write(data[:8] + b"".join(struct.pack("<II", len(r), zlib.crc32(r, 1)) + r for r in records))
    came = []
    for entry in [], ["--entry", "tagged.pcap"]:
        try:
            came.append(
                run(
                    "verify", "exit.pcap", "--key", "key", "--manifest", "changed", *entry, check=False, timeout=20
                ).returncode
            )
        except subprocess.TimeoutExpired:
            came.append("still running after 20 s")
    return (
        not set(came) <= {0, 1, 2, 3},
        f"expected an answer or an error for 300 packets; came, without and with --entry: {came}",
    )


main(scene)
