"""Plays guests, their peers, a virtual switch and a firewall on tap devices, and records each packet's fate."""

import ctypes
import fcntl
import heapq
import os
import random
import select
import socket
import struct
import threading
import time
from dataclasses import dataclass, field
from itertools import count

from readers import Json
from traffic import checksum

TUNSETIFF, SIOCSIFHWADDR, SIOCSIFFLAGS, SO_ATTACH_FILTER, SO_RCVBUFFORCE = 0x400454CA, 0x8924, 0x8914, 26, 33
ROUTER, ARMS = bytes.fromhex("020000000001"), {"a": bytes.fromhex("02000000000a"), "b": bytes.fromhex("02000000000b")}
HOPS = ("tagger>fw", "fw", "fw>exit")
DEEDS = [(kind, hop) for hop in HOPS for kind in ("drop", "modify", "inject")] + [("reroute", "fw")]
NUMBER_AT = 42


class Device:
    def __init__(self, name: str, mac: bytes) -> None:
        """It shows its guest's address as libvirt's do."""
        self.name, self.file = name, os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.file, TUNSETIFF, struct.pack("16sH22x", name.encode(), 0x1002))
        with socket.socket() as control:
            fcntl.ioctl(control, SIOCSIFHWADDR, struct.pack("16sH6s16x", name.encode(), 1, b"\xfe" + mac[1:]))
            fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", name.encode(), 0x1003))


@dataclass(eq=False)
class Guest:
    number: int
    chain: str
    device: Device | None = None  # It speaks through this one.
    ports: list[Device] = field(default_factory=list)  # The switch delivers to these, which are two in a migration.
    peers_until: float = 0

    @property
    def mac(self) -> bytes:
        return b"\xfa\x16\x3e" + self.number.to_bytes(3, "big")


def connection_of(guest: Guest, port: int, back: bool) -> tuple[str, int, str, int, str]:
    ends = (f"198.18.{guest.number >> 8}.{guest.number & 255}", port), ("198.19.0.1", 5060)
    return *ends[back], *ends[not back], "UDP"


def datagram(connection: tuple[str, int, str, int, str], payload: bytes) -> bytes:
    """With no UDP checksum, so that a changed payload is the only change."""
    head = struct.pack("!2B3H2B", 0x45, 0, 28 + len(payload), 0, 0x4000, 64, 17)
    addresses = socket.inet_aton(connection[0]) + socket.inet_aton(connection[2])
    udp = struct.pack("!4H", connection[1], connection[3], 8 + len(payload), 0)
    return head + checksum(head + addresses).to_bytes(2, "big") + addresses + udp + payload


class Switch:
    """One thread moves all frames. Others hold `lock` while they change a guest."""

    def __init__(self, chains: dict[str, float], seed: int) -> None:
        self.tampering, self.rng, self.lock = chains, random.Random(seed), threading.Lock()
        self.own = {(c, end): Device(f"{c}-{end}", ARMS.get(end, ROUTER)) for c in chains for end in ("up", *ARMS)}
        self.packets: list[Json] = []
        self.deeds: list[Json] = []
        self.flying: dict[int, tuple[Guest, bytes]] = {}
        self.due: list[tuple[float, int, Guest, int, bool, float, float]] = []
        self.turns, self.ports, self.stopped = count(), count(1024), False
        # A socket for IPv4 alone hears a frame after tc has, and so after any hold. It takes only the peers' address.
        self.line = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x800))
        code = ((0x20, 0, 0, 26), (0x15, 2, 0, 0xC6130001), (0x20, 0, 0, 30), (0x15, 0, 1, 0xC6130001))
        program = ctypes.create_string_buffer(
            b"".join(struct.pack("HBBI", *each) for each in (*code, (6, 0, 0, 2000), (6, 0, 0, 0)))
        )
        self.line.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 6, ctypes.addressof(program)))
        self.line.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self.line.setblocking(False)

    def add(self, guest: Guest) -> None:
        with self.lock:
            for back in (False, True):
                for _ in range(2):
                    self.call(guest, back)

    def call(self, guest: Guest, back: bool) -> None:
        now, rng = time.time(), self.rng
        port, gap, end = next(self.ports), 1 / rng.uniform(20, 90), now + rng.expovariate(1 / 5)
        heapq.heappush(self.due, (now + gap, next(self.turns), guest, port, back, gap, end))

    def new_packet(self, guest: Guest, connection: tuple[str, int, str, int, str], back: bool) -> tuple[Json, bytes]:
        body = datagram(connection, struct.pack("!I", len(self.packets)) + self.rng.randbytes(28))
        self.flying[len(self.packets)] = guest, body
        self.packets.append(packet := {"number": len(self.packets), "chain": guest.chain, "connection": connection})
        packet["back"] = back
        return packet, body

    def send(self, guest: Guest, port: int, back: bool) -> None:
        packet, body = self.new_packet(guest, connection_of(guest, port, back), back)
        # A packet for a guest that has stopped is lost anyway, which would undo the deed or its trace.
        if guest.device and self.rng.random() < self.tampering[guest.chain]:
            packet["plan"] = self.rng.choice(DEEDS)
        device = self.own[guest.chain, "up"] if back else guest.device
        assert device
        packet["sent"] = time.time()
        os.write(device.file, (ARMS["b"] + ROUTER if back else ARMS["a"] + guest.mac) + b"\x08\0" + body)
        packet["sent_by"] = time.time()

    def note(self, packet: Json, kind: str, where: str, honest: bool = False) -> None:
        self.deeds.append({"packet": packet["number"], "kind": kind, "where": where, "honest": honest})
        packet["done"] = time.time()

    def transmit(self, device: Device, frame: bytes, packet: Json) -> None:
        self.line.sendto(frame, (device.name, 0x800))
        while select.select([device.file], [], [], 1)[0]:
            if os.read(device.file, 2000) == frame:
                return
        packet["changed"] = True

    def cross(self, hop: str, packet: Json, guest: Guest, body: bytes) -> None:
        """Does what is planned for this hop, and hands the packet to the next point."""
        kind, where = packet.get("plan", ("", ""))
        if kind == "reroute" and hop == HOPS[0]:
            self.note(packet, kind, where)
            hop = HOPS[2]
        elif where == hop:
            if kind == "inject":
                forged, forgery = self.new_packet(guest, packet["connection"], packet["back"])
                self.note(forged, kind, hop)
                self.cross(hop, forged, guest, forgery)
            else:
                self.note(packet, kind, hop)
            if kind == "drop":
                return
            if kind == "modify":
                body = body[:-1] + bytes([body[-1] ^ 1])
                self.flying[packet["number"]] = guest, body
        first, second = "ba" if packet["back"] else "ab"
        source, dest = (ROUTER, guest.mac) if packet["back"] else (guest.mac, ROUTER)
        if hop == HOPS[0]:
            self.transmit(self.own[guest.chain, first], ARMS[first] + source + b"\x08\0" + body, packet)
            self.cross("fw", packet, guest, body)
        elif hop == "fw":
            os.write(self.own[guest.chain, second].file, dest + ARMS[second] + b"\x08\0" + body)
        else:
            ports = guest.ports if packet["back"] else [self.own[guest.chain, "up"]]
            for port in ports:
                self.transmit(port, dest + ARMS[second] + b"\x08\0" + body, packet)
            if len(ports) != 1:
                self.note(packet, "inject" if ports else "drop", hop, honest=True)
            packet["left"] = time.time()

    def take(self, frame: bytes, interface: str) -> None:
        packet = self.packets[int.from_bytes(frame[NUMBER_AT : NUMBER_AT + 4], "big")]
        guest, body = self.flying[packet["number"]]
        from_firewall = interface.endswith(("-a", "-b"))
        if frame[14:] != body or not from_firewall and "tagged" in packet:
            packet["changed"] = True
        if not from_firewall:
            packet["tagged"] = time.time()
        self.cross(HOPS[2 * from_firewall], packet, guest, body)

    def run(self) -> None:
        while not self.stopped:
            select.select([self.line], [], [], max(0, min(0.005, self.due[0][0] - time.time())) if self.due else 0.005)
            with self.lock:
                while select.select([self.line], [], [], 0)[0]:
                    frame, (interface, *_) = self.line.recvfrom(2000)
                    self.take(frame, interface)
                if not self.due or self.due[0][0] > (now := time.time()):
                    continue
                _, _, guest, port, back, gap, end = heapq.heappop(self.due)
                if now > guest.peers_until:
                    continue
                if back or guest.device:
                    self.send(guest, port, back)
                if now > end:
                    self.call(guest, back)
                else:
                    heapq.heappush(self.due, (time.time() + gap, next(self.turns), guest, port, back, gap, end))
