"""Makes each chain's packets, chooses what is done to them, and writes the plan that wire.cpp plays."""

import random
import socket
import struct
from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import IntEnum
from pathlib import Path

from topology import CHAINS, PORTS, Chain, host

Connection = tuple[str, int, str, int, str]
BUSY_RATE = 500  # --load scales the chains from this rate up, so that the slow ones stay slow.


class Action(IntEnum):
    NONE = 0
    DROP = 1
    MODIFY = 2
    INJECT = 3  # A forged packet follows this one.
    REPLAY = 4  # A copy follows this one.
    REROUTE = 5
    POLICY = 6
    DELAY = 7  # Held for less than the documented limit while others pass: not tampering.
    APPEAR = 8  # Put on a link of a chain that carries nothing.
    EXTRA = 9  # The packet that an INJECT or a REPLAY adds.


@dataclass(slots=True, eq=False)
class Planned:
    at: float
    chain: int
    connection: Connection
    payload: bytes
    label: str
    copies: int = 0  # Packets with the same number here are equal byte for byte; 0 for one that is sent once.
    action: Action = Action.NONE
    station: int = 0
    delay: float = 0
    parent: "Planned | None" = None


def checksum(data: bytes) -> int:
    return 0xFFFF - (int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF or 0xFFFF)


def datagram(packet: Planned, payload: bytes) -> bytes:
    """All but the chain's padding and the packet's number, which wire.cpp adds."""
    padding = CHAINS[packet.chain].padding
    source, source_port, dest, dest_port, proto = packet.connection
    family = socket.AF_INET6 if ":" in source else socket.AF_INET
    addresses = socket.inet_pton(family, source) + socket.inet_pton(family, dest)
    if proto == "UDP":
        code, at, body = 17, 6, struct.pack("!4H", source_port, dest_port, 8 + len(payload) + padding, 0) + payload
    else:
        code, at = 6, 16
        body = struct.pack("!2H8s4H", source_port, dest_port, payload[:8], 0x5010, 512, 0, 0) + payload[8:]
    total = checksum(addresses + struct.pack("!2H", code, len(body) + padding) + body) or (0xFFFF if code == 17 else 0)
    if code == 6 and total == 0xFFFF - checksum(addresses + struct.pack("!2H", code, len(body))):
        body = (
            body[:14] + b"\2\1" + body[16:]
        )  # An inline witness would take it for a merged frame, and cut off its trailer.
        total = checksum(addresses + struct.pack("!2H", code, len(body)) + body)
    body = body[:at] + total.to_bytes(2, "big") + body[at + 2 :]
    if family == socket.AF_INET6:
        ip = b"\x86\xdd" + struct.pack("!IH2B", 6 << 28, len(body) + padding, code, 64) + addresses
    else:
        head = struct.pack("!2B3H2B", 0x45, 0, 20 + len(body) + padding, 0, 0x4000, 64, code)
        ip = b"\x08\x00" + head + checksum(head + addresses).to_bytes(2, "big") + addresses
    vxlan = struct.pack("!2I", 0x08 << 24, (100 + packet.chain) << 8)
    return vxlan + b"\x02\0\0\0\0\x01\x02\0\0\0\0\x02" + ip + body


class Senders:
    """One chain's DNS clients, calls, transfers and keepalives."""

    def __init__(self, chain: Chain, seconds: float, rng: random.Random, repeats: bool, load: float) -> None:
        self.chain, self.number, self.seconds, self.rng = chain, chain.number, seconds, rng
        self.packets: list[Planned] = []
        self.repeats, self.serial = repeats, 0
        self.rate = chain.rate * (load if chain.rate >= BUSY_RATE else 1)

    def fresh(self) -> int:
        self.serial += 1
        return self.serial

    def connect(self, port: int, proto: str) -> Connection:
        n, source_port = self.fresh(), self.rng.randrange(1024, 65536)
        proto = "UDP" if self.chain.padding else proto  # An inline tap cuts long TCP frames.
        source_port += source_port in (4789, 6081)  # Taps look inside what goes to or from a tunnel's port.
        if n % 7 == 0:
            return (f"2001:db8::{n // 60000 + 1:x}:{n % 60000 + 1:x}", source_port, "2001:db8:1::1", port, proto)
        return (f"198.18.{n >> 8 & 255}.{n & 255}", source_port, f"198.19.{n >> 16}.{n % 5 + 1}", port, proto)

    def arrivals(self, rate: float) -> Iterator[float]:
        at = 0.0
        while rate and (at := at + self.rng.expovariate(rate)) < self.seconds:
            yield at

    def send(self, at: float, connection: Connection, size: int, label: str, times: int = 1, gap: float = 0) -> None:
        payload, copies = self.rng.randbytes(size), self.fresh() if times > 1 else 0
        for copy in range(times):
            if at + copy * gap < self.seconds:
                self.packets.append(Planned(at + copy * gap, self.number, connection, payload, label, copies))
                if not self.repeats:
                    self.packets[-1].payload, self.packets[-1].copies = struct.pack("!I", self.fresh()) + payload, 0

    def dns(self, rate: float, retry_rate: float) -> None:
        for at in self.arrivals(rate):
            self.send(at, self.connect(53, "UDP"), self.rng.randrange(28, 70), "dns")
        for at in self.arrivals(retry_rate / 2.5):
            gap = self.rng.choice((0.03, 0.1, 0.4, 1.0, 2.0))
            self.send(at, self.connect(53, "UDP"), 40, "dns-retry", self.rng.choice((2, 3)), gap)

    def calls(self, rate: float, repeat_share: float) -> None:
        lines = -int(-rate // 50) if rate >= 10 else 0
        for _ in range(lines):
            at, busy = self.rng.uniform(0, 1), rate / 50 / lines
            while at < self.seconds:
                call, length = self.connect(20000, "UDP"), self.rng.uniform(2, 20)
                end = at + length
                while at < min(end, self.seconds):
                    if self.rng.random() < repeat_share / 6:
                        gap = self.rng.choice((0.02, 0.02, 0.0002))
                        self.send(at, call, 16, "rtp-end-of-event", 3, gap)
                        at += 2 * gap
                    else:
                        self.send(at, call, 172, "rtp")
                    at += 0.02 + (self.rng.uniform(0.3, 3) if self.rng.random() < 0.002 else 0)
                at += length * (1 / busy - 1)

    def transfers(self, rate: float, repeat_share: float) -> None:
        for at in self.arrivals(rate / 16):
            transfer, trip = self.connect(443, "TCP"), self.rng.uniform(0.01, 0.15)
            left, window = min(int(4 * self.rng.paretovariate(1.25)), 600), 2
            while left > 0:
                for _ in range(min(window, left)):
                    self.send(at := at + 0.00005, transfer, self.rng.choice((8, 300, 1300, 1300)), "tcp")
                if self.rng.random() < repeat_share:
                    gap = self.rng.choice((0.0001, 0.002, 0.008, 0.03))
                    self.send(at + gap, transfer, 8, "duplicate-ack", 3, gap)
                    at += 3 * gap
                left, window, at = left - window, min(2 * window, 24), at + trip

    def keepalives(self, rate: float) -> None:
        while rate > 0:
            gap = self.rng.choice((0.25, 0.5, 1.0, 2.0) if rate > 3 else (1.0, 2.0))
            self.send(self.rng.uniform(0, gap), self.connect(4500, "UDP"), 1, "keepalive", int(self.seconds / gap), gap)
            rate -= 1 / gap

    def mix(self) -> list[Planned]:
        rate, share = self.rate, self.chain.repeat_share
        self.dns(rate * 0.35 * (1 - share) + (rate * 0.3 if rate < 10 else 0), rate * share * 0.5)
        self.calls(rate * 0.35 * (1 - share / 2), share)
        self.transfers(rate * 0.3 * (1 - share), share)
        self.keepalives(min(rate * share * 0.25, 20))
        return sorted(self.packets, key=lambda packet: packet.at)


def tamper(senders: Senders, packets: list[Planned], density: float) -> list[Planned]:
    """Picks victims, half of them repeated packets, and returns the packets that the links add.

    Two victims of one connection are 5 s apart, since the manual reads neighbouring tamperings as one or as none.
    Copies of one packet are 35 s apart, since for 30 s it takes an extra copy for the lost one, come late.
    """
    rng, chain = senders.rng, senders.chain
    if not packets:
        return [
            Planned(
                at,
                chain.number,
                senders.connect(53, "UDP"),
                rng.randbytes(40),
                "forged",
                0,
                Action.APPEAR,
                rng.choice((0, 2, 4, 6)),
            )
            for at in senders.arrivals(chain.tamperings_per_s)
        ]
    denied = {packet.connection for packet in packets if packet.label.startswith("dns") and rng.random() < 0.025}
    for packet in packets:
        if packet.connection in denied:
            packet.action, packet.station = Action.POLICY, 1
    repeated, extras = [packet for packet in packets if packet.copies], []
    hit: dict[Connection, list[Planned]] = {}
    for _ in range(round(chain.tamperings_per_s * senders.seconds * 1.3 * density)):
        victim = rng.choice(repeated if rng.random() < 0.55 and repeated else packets)
        if victim.connection in denied or any(
            abs(other.at - victim.at) < (35 if other.copies == victim.copies != 0 else 5)
            for other in hit.get(victim.connection, ())
        ):
            continue
        hit.setdefault(victim.connection, []).append(victim)
        victim.action = rng.choice(
            (
                Action.DROP,
                Action.DROP,
                Action.MODIFY,
                Action.INJECT,
                Action.REPLAY,
                Action.REROUTE,
                Action.POLICY if victim.copies else Action.DELAY,
            )
        )
        victim.station = {
            Action.POLICY: 1,
            Action.REROUTE: rng.choice((0, 2, 4)),
            Action.DELAY: rng.choice((0, 2, 4, 6)),
        }.get(victim.action, rng.choice((0, 2, 4, 6, 0, 2, 4, 6, 3, 5)))
        if victim.action == Action.DELAY:
            victim.delay = rng.uniform(0.005, 0.2)
        elif victim.action in (Action.INJECT, Action.REPLAY):
            forged = victim.action == Action.INJECT
            victim.delay = 0 if forged else rng.choice((0, 0.01, 0.3, 1.5))
            extras.append(
                replace(
                    victim,
                    action=Action.EXTRA,
                    parent=victim,
                    payload=rng.randbytes(len(victim.payload) + 1) if forged else victim.payload,
                )
            )
    vanishing = [packet for packet in packets if packet.connection not in hit and packet.label == "tcp"]
    if chain.tamperings_per_s and vanishing:
        lost, station = rng.choice(vanishing).connection, rng.choice((0, 2, 4, 6))
        for packet in packets:
            if packet.connection == lost:
                packet.action, packet.station = Action.DROP, station
    return extras


def make(seed: int, seconds: float, repeats: bool, load: float, density: float) -> list[Planned]:
    packets: list[Planned] = []
    for chain in CHAINS:
        senders = Senders(chain, seconds, random.Random(f"{seed} {chain.name}"), repeats, load)
        own = senders.mix()
        packets += own + tamper(senders, own, density)
    return sorted(packets, key=lambda packet: packet.at)


def write(packets: list[Planned], path: Path, attach: str, jam: bool) -> None:
    extra_of = {packet.parent: number for number, packet in enumerate(packets) if packet.parent}
    with path.open("wb") as plan:
        plan.write(struct.pack("<q", len(CHAINS)))
        for chain in CHAINS:
            tagger, *witnesses, last = chain.taps
            hops = [(tagger, 0), *((witness, side) for witness in witnesses for side in (0, 1)), (last, 0)]
            plan.write(
                struct.pack(
                    "<10q", chain.jammed or jam, chain.padding, *(int(lag * 1e9) for lag in (chain.stall, *chain.lags))
                )
            )
            for node, side in hops:
                plan.write(
                    struct.pack(
                        "<2q",
                        int.from_bytes(socket.inet_aton(host(node)), "big"),
                        PORTS[chain.way(attach, node)] + side,
                    )
                )
        plan.write(struct.pack("<q", len(packets)))
        for number, packet in enumerate(packets):
            sent, altered = datagram(packet, packet.payload), b""
            if packet.action == Action.MODIFY:
                altered = datagram(packet, packet.payload[:-1] + bytes([packet.payload[-1] ^ 1 << number % 8]))
            plan.write(
                struct.pack(
                    "<8q",
                    int(packet.at * 1e9),
                    packet.chain,
                    packet.action,
                    packet.station,
                    extra_of.get(packet, 0),
                    int(packet.delay * 1e9),
                    len(sent),
                    len(altered),
                )
            )
            plan.write(sent + altered)
