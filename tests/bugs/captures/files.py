"""What the scripts of this folder share: made-up packets, capture files, and runs of `tag` and `verify`.

Each script takes the program from $CHAINWITNESS, works in a temporary folder and touches no network. It exits 1 while
the fault stands, 0 once it is mended, and 2 if the script itself failed. `--control` leaves the trigger out.
"""
import collections
import csv
import hashlib
import json
import os
import struct
import subprocess
import sys
import tempfile
from typing import NamedTuple

from testbed.script import CONTROL, PROGRAM, outcome_of  # noqa: F401

SEED = int(os.environ.get("KEY_SEED", 1))  # Gives the key and the log's id, and so every hold.
US, MS, SECOND = 10**3, 10**6, 10**9
START = 1_800_000_000 * SECOND
CLIENT, SERVER = bytes([192, 0, 2, 10]), bytes([198, 51, 100, 20])
MACS = bytes.fromhex("00005e005302 00005e005301")


def checksum(data):
    return struct.pack(">H", 0xFFFF - (int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF or 0xFFFF) or 0xFFFF)


def ip(proto, body, ident, src=CLIENT, dest=SERVER, ttl=64):
    head = struct.pack(">BBHHHBB", 0x45, 0, 20 + len(body), ident % 2**16, 0x4000, ttl, proto)
    return MACS + b"\x08\0" + head + checksum(head + src + dest) + src + dest + body


def udp(ident, payload, ports=(40000, 5004), **fields):
    """With no checksum, as IPv4 allows."""
    return ip(17, struct.pack(">4H", *ports, 8 + len(payload), 0) + payload, ident, **fields)


def tcp(ident, seq, payload, ports=(40000, 443), src=CLIENT, dest=SERVER, ttl=64):
    head = struct.pack(">HHIIBBH", *ports, seq, 9000, 0x50, 0x10, 500)
    pseudo = src + dest + struct.pack(">HH", 6, 20 + len(payload))
    return ip(6, head + checksum(pseudo + head + payload) + b"\0\0" + payload, ident, src, dest, ttl)


def vxlan(frame, last_bytes=(7, 8)):
    src, dest = (bytes([203, 0, 113, last]) for last in last_bytes)
    return udp(0, struct.pack(">II", 0x08 << 24, 42 << 8) + frame, (40000, 4789), src=src, dest=dest)


def text(number, size=48):
    return (b"%07d " % number * (size // 8 + 1))[:size]


def paced(frames, gap=20 * MS, start=0):
    return ((START + start + i * gap, frame) for i, frame in enumerate(frames))


def write_pcap(name, packets, link=1):
    with open(name, "wb") as out:
        out.write(struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 262144, link))
        for time, frame in packets:
            out.write(struct.pack("<4I", *divmod(time, SECOND), len(frame), len(frame)) + frame)


def write_pcapng(name, packets, link=1, snap=262144, order="<", states_wire_size=True):
    def block(kind, body):
        body += bytes(-len(body) % 4)
        return struct.pack(order + "II", kind, len(body) + 12) + body + struct.pack(order + "I", len(body) + 12)

    with open(name, "wb") as out:
        out.write(block(0x0A0D0D0A, struct.pack(order + "IHHq", 0x1A2B3C4D, 1, 0, -1)))
        out.write(block(1, struct.pack(order + "HHIHHB3xI", link, 0, snap, 9, 1, 9, 0)))
        for time, frame in packets:
            kept = frame[:snap]
            wire_size = len(frame if states_wire_size else kept)
            out.write(block(6, struct.pack(order + "5I", 0, *divmod(time, 2**32), len(kept), wire_size) + kept))


def read_pcap(name):
    with open(name, "rb") as file:
        file.read(24)
        while head := file.read(16):
            seconds, nanos, size, _ = struct.unpack("<4I", head)
            yield seconds * SECOND + nanos, file.read(size)


class Run(NamedTuple):
    code: int
    out: str
    err: str
    cpu: float
    megabytes: int

    @property
    def verdicts(self):
        return [json.loads(line) for line in self.out.splitlines()]

    @property
    def findings(self):
        counts = collections.Counter()
        for verdict in self.verdicts:
            for finding in verdict["findings"]:
                counts[finding["kind"]] += finding["packets"]
        return dict(counts)

    def of_packet(self, number):
        """The verdict on this packet's block, in a word."""
        with open("index.csv") as rows:
            row = list(csv.DictReader(rows))[number]
        verdict = next(v for v in self.verdicts if (v["flow"], v["block"]) == (row["flow"], int(row["block"])))
        return verdict["contents"] if verdict["verdict"] == "unverifiable" else verdict["verdict"]

    def __str__(self):
        return f"exit {self.code}, findings {self.findings or 'none'}"


def run(*words, seconds=150, **options):
    with open("out.txt", "w+") as out, open("err.txt", "w+") as err:
        child = subprocess.Popen(["timeout", str(seconds), PROGRAM, *words], stdout=out, stderr=err, **options)
        _, status, usage = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        out.seek(0), err.seek(0)
        return Run(
            child.returncode, out.read(), err.read().strip(), usage.ru_utime + usage.ru_stime, usage.ru_maxrss // 1024
        )


TAG_OPTIONS = ("--key", "key", "--out", "tagged", "--manifest", "manifest", "--index", "index.csv")
TAG_OPTIONS += ("--repeatable-log-id", str(2 * SEED + 1))


def tag(packets=None):
    """Tags the packets, or else the file `in`."""
    if packets is not None:
        write_pcap("in", packets)
    done = run("tag", "in", *TAG_OPTIONS)
    assert done.code == 0, done.err
    return done


def verify(*options, entry="tagged", link_changes="marks,tags,trailers,ttl"):
    """Verifies the file `exit`."""
    return run(
        "verify",
        "exit",
        "--key",
        "key",
        "--manifest",
        "manifest",
        *["--entry", entry] * bool(entry),
        *["--link-changes", link_changes] * bool(link_changes),
        *options,
        "--json",
    )


def main(check):
    """`check` returns whether the fault stands, and what it saw."""

    def job():
        with open("key", "w") as key:
            print(hashlib.sha256(b"%d" % SEED).hexdigest(), file=key)
        return check()

    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        sys.exit(outcome_of(job))
