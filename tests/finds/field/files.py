"""What the capture-file scripts share: made-up packets, capture files, and runs of `tag` and `verify`.

A script exits 1 if its bug shows, 0 if the product is right, and 2 if the script itself failed. `--control` leaves
the trigger out. Nothing here touches a network.
"""
import collections
import csv
import dataclasses
import functools
import hashlib
import ipaddress
import json
import os
import struct
import subprocess
import sys
import tempfile
import traceback

sys.dont_write_bytecode = True
PROGRAM = os.path.abspath(os.environ.get("CHAINWITNESS", "build/chainwitness"))
OLD = os.path.abspath(os.environ.get("CHAINWITNESS_OLD", "old/chainwitness"))
CONTROL = "--control" in sys.argv
US, MS, SECOND = 10**3, 10**6, 10**9
START = 1_810_000_000 * SECOND
CLIENT, SERVER, PUBLIC = "192.0.2.31", "198.51.100.47", "203.0.113.5"
CLIENT6, SERVER6, PUBLIC6 = "2001:db8:a::31", "2001:db8:b::47", "2001:db8:c::5"
MACS = bytes.fromhex("02005e100002 02005e100001")
FIN, SYN, RST, PSH, ACK, URG, ECE, CWR = (1 << bit for bit in range(8))


@functools.cache
def raw(address):
    return ipaddress.ip_address(address).packed


def checksum(data):
    total = int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF
    return 0xFFFF - (total or 0xFFFF)


def noise(seed, size):
    return hashlib.shake_128(repr(seed).encode()).digest(size)


@dataclasses.dataclass(frozen=True)
class Packet:
    """For ICMP, `sport` is the type and code, `dport` the id and `seq` the sequence number."""

    proto: int = 17
    src: str = CLIENT
    dest: str = SERVER
    sport: int = 41000
    dport: int = 7000
    data: bytes = b""
    ident: int = 0
    ttl: int = 64
    tos: int = 0
    label: int = 0
    place: int = 0x4000
    seq: int = 0
    ack: int = 0
    flags: int = ACK
    window: int = 502
    urgent: int = 0
    options: bytes = b""
    check: int = None  # Else the right one.
    link: bytes = MACS

    def but(self, **fields):
        return dataclasses.replace(self, **fields)

    def back(self, **fields):
        return self.but(src=self.dest, dest=self.src, sport=self.dport, dport=self.sport).but(**fields)

    def segment(self):
        if self.proto == 6:
            head = struct.pack(
                ">HHIIHHHH",
                self.sport,
                self.dport,
                self.seq % 2**32,
                self.ack % 2**32,
                (5 + len(self.options) // 4) << 12 | self.flags,
                self.window,
                0,
                self.urgent,
            )
            body, at = head + self.options + self.data, 16
        elif self.proto == 17:
            body, at = struct.pack(">4H", self.sport, self.dport, 8 + len(self.data), 0) + self.data, 6
        elif self.proto in (1, 58):
            body, at = struct.pack(">4H", self.sport, 0, self.dport, self.seq) + self.data, 2
        else:
            return self.data
        pseudo = b"" if self.proto == 1 else raw(self.src) + raw(self.dest) + struct.pack(">HH", self.proto, len(body))
        value = checksum(pseudo + body) or (0xFFFF if self.proto == 17 else 0)
        return body[:at] + struct.pack(">H", value if self.check is None else self.check) + body[at + 2 :]

    def ip(self, body=None):
        body, ends = self.segment() if body is None else body, raw(self.src) + raw(self.dest)
        if ":" in self.src:
            return (
                struct.pack(">IHBB", 6 << 28 | self.tos << 20 | self.label, len(body), self.proto, self.ttl)
                + ends
                + body
            )
        head = struct.pack(
            ">BBHHHBB", 0x45, self.tos, 20 + len(body), self.ident % 2**16, self.place, self.ttl, self.proto
        )
        return head + struct.pack(">H", checksum(head + ends)) + ends + body

    def frame(self, body=None):
        return self.link + (b"\x86\xdd" if ":" in self.src else b"\x08\0") + self.ip(body)

    def fragments(self, size):
        whole, frames = self.segment(), []
        for at in range(0, len(whole), size):
            more, part = at + size < len(whole), whole[at : at + size]
            if ":" in self.src:
                frames.append(
                    self.but(proto=44).frame(struct.pack(">BBHI", self.proto, 0, at | more, self.ident) + part)
                )
            else:
                frames.append(self.but(place=more << 13 | at // 8).frame(part))
        return frames

    def __bytes__(self):
        return self.frame()


def flipped(packet, at=-1):
    data = bytearray(packet.data)
    data[at] ^= 0x20
    return packet.but(data=bytes(data))


def write_pcap(name, timed, link=1, snap=262144):
    with open(name, "wb") as out:
        out.write(struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, snap, link))
        for time, packet in timed:
            frame = bytes(packet)
            out.write(struct.pack("<4I", *divmod(time, SECOND), len(frame[:snap]), len(frame)) + frame[:snap])


def write_pcapng(name, timed, link=1, lost=0, interfaces=1):
    """A row is (time, packet) or (time, packet, interface). `lost` goes into the closing statistics."""

    def block(kind, body):
        body += bytes(-len(body) % 4)
        return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)

    with open(name, "wb") as out:
        out.write(block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1)))
        out.write(block(1, struct.pack("<HHIHHB3xI", link, 0, 0, 9, 1, 9, 0)) * interfaces)
        for time, packet, *more in timed:
            frame = bytes(packet)
            out.write(block(6, struct.pack("<5I", sum(more), *divmod(time, 2**32), len(frame), len(frame)) + frame))
        out.write(block(5, struct.pack("<3IHHQI", 0, 0, 0, 5, 8, lost, 0)))


def read_pcap(name):
    with open(name, "rb") as file:
        file.read(24)
        while head := file.read(16):
            seconds, nanos, size, _ = struct.unpack("<4I", head)
            yield seconds * SECOND + nanos, file.read(size)


def paced(packets, gap=10 * MS, start=0):
    return [(START + start + number * gap, packet) for number, packet in enumerate(packets)]


def mixed(*streams):
    return sorted((row for stream in streams for row in stream), key=lambda row: row[0])


def background(seconds, gap=10 * MS, **fields):
    """One UDP connection whose packets all differ."""
    return paced(
        (Packet(ident=n + 1, data=noise(n, 60)).but(**fields) for n in range(int(seconds * SECOND // gap))), gap
    )


def hop(timed, change=lambda number, packet: packet, delay=150 * US):
    """`change` returns the packet that leaves, None, or a list of packets."""
    out = []
    for number, (time, packet) in enumerate(timed):
        left = change(number, packet)
        out += [(time + delay, each) for each in (left if isinstance(left, list) else [left]) if each is not None]
    return out


def run(*words, program=None, seconds=150):
    return subprocess.run([program or PROGRAM, *words], capture_output=True, text=True, timeout=seconds)


def tag(timed, *options, program=None, link=1):
    """Returns the packets with the times that `tag` gave them."""
    write_pcap("in", timed, link)
    done = run(
        "tag",
        "in",
        "--key",
        "key",
        "--out",
        "tagged",
        "--manifest",
        "manifest",
        "--index",
        "index",
        *options,
        program=program,
    )
    assert done.returncode == 0, done.stderr
    return [(time, packet) for (time, _), (_, packet) in zip(read_pcap("tagged"), timed, strict=True)]


class Result:
    def __init__(self, done):
        self.code, self.notes = done.returncode, done.stderr.strip()
        self.verdicts = [json.loads(line) for line in done.stdout.splitlines()]
        self.all_findings = [finding for verdict in self.verdicts for finding in verdict["findings"]]
        findings, packets = collections.Counter(), collections.Counter()
        for finding in self.all_findings:
            findings[f"{finding['kind']} at {finding['where']}"] += finding["packets"]
        for verdict in self.verdicts:
            packets[verdict.get("reason") or verdict["verdict"]] += verdict["packets"]
        self.findings, self.packets = dict(findings), dict(packets)
        with open("index") as rows:
            self.index = [(row["flow"], int(row["block"])) for row in csv.DictReader(rows)]

    def word(self, number):
        """The verdict on the block of the tagged capture's packet of this number: clean, intact, unknown or
        tampered."""
        for verdict in self.verdicts:
            if (verdict["flow"], verdict["block"]) == self.index[number]:
                return verdict["contents"] if verdict["verdict"] == "unverifiable" else verdict["verdict"]
        return "none"

    def vouches(self, number):
        return self.word(number) in ("clean", "intact")

    def readings(self):
        """For each finding, the set of what it states and what it lists under `or`."""
        return [
            {f"{each['kind']} at {each['where']}" for each in [finding, *finding.get("or", [])]}
            for finding in self.all_findings
        ]

    def __str__(self):
        refusal = f", refused: {self.notes[-200:]}" if self.code not in (0, 1, 3) else ""
        return f"exit {self.code}, findings {self.findings or 'none'}, packets {self.packets}{refusal}"


def verify(exit_capture, *options, entry=True, program=None, **functions):
    """A capture is a list of timed packets or a file's name. Each keyword is a function, with its two captures."""

    def file_of(name, capture):
        if isinstance(capture, str):
            return capture
        write_pcap(name, capture)
        return name

    words = ["--entry", "tagged"] if entry else []
    for name, (before, after) in functions.items():
        words += ["--function", f"{name}={file_of(name + '-in', before)},{file_of(name + '-out', after)}"]
    return Result(
        run(
            "verify",
            file_of("exit", exit_capture),
            "--key",
            "key",
            "--manifest",
            "manifest",
            "--json",
            *words,
            *options,
            program=program,
        )
    )


def main(check):
    """`check` returns whether the bug shows, and a line that says what was expected and what came."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            assert run("keygen", "key").returncode == 0
            shows, line = check()
            os.chdir("/")
    except Exception:
        traceback.print_exc()
        print("the script itself failed")
        sys.exit(2)
    print("BUG:" if shows else "ok:", line)
    sys.exit(1 if shows else 0)
