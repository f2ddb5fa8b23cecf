"""When a chain's taps had trouble of their own. Nothing else may cost a block its contents, or hide a finding."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from itertools import accumulate

from record import Packet, Record
from topology import CHAINS, Chain
from traffic import Action

RESTART_S = 1.0
DRAIN_S = 0.05  # No tap empties a full ring between two pauses that are closer.
NEAR_S = 3.5  # verdicts.md: a hop may hold a packet for 3 s, and 0.5 s more.
OVERTAKEN_HOLD_S, IN_ORDER_HOLD_S = 0.35, 0.9  # The manual's limits are 0.4 s and 1.1 s.
ROOMY_BYTES = (
    11 << 20
)  # tap-protocol.md: a ring takes every chain's packets until it is half full. A socket holds no less.


@dataclass
class Trouble:
    # restart loses a log; overflow, loss and unhooked lose only their own time; lateness is the harness's
    kind: str
    tap: str
    since: float
    until: float

    @property
    def loses_log(self) -> bool:
        return self.kind == "restart"


def last_handover(packet: Packet, chain: Chain) -> tuple[str, float]:
    station = max((station for station, at in enumerate(packet.passed) if at), default=-1)
    return chain.taps[station // 2 + 1], packet.passed[station] if station >= 0 else packet.sent


@cache
def filled_at(record: Record, tap: str, since: float, until: float) -> float | None:
    """When a paused tap may first have been full. A socket charges about twice a datagram's size, or 1 KiB."""
    sizes = []
    for chain in CHAINS:
        if tap in chain.taps:
            inline = chain.way(record.run["attach"], tap) == "inline"
            for packet in record.packets.get(chain.name, ()):
                if since <= packet.sent <= until:
                    size = len(packet.plan.payload) + chain.padding + 130
                    sizes.append((packet.sent, max(size, 1024) if inline else size * (1 + tap.startswith("witness"))))
    sizes.sort()
    totals = accumulate(size for _, size in sizes)
    return next((at for (at, _), total in zip(sizes, totals) if total > ROOMY_BYTES), None)


def held_too_long(packets: list[Packet]) -> list[float]:
    """When the harness's own links came near a limit at which the manual lets a late packet count as dropped."""
    return [
        seen
        for packet in packets
        for station, (seen, passed) in enumerate(zip(packet.seen, packet.passed))
        if seen
        and passed
        and passed - seen - CHAINS[packet.plan.chain].stall
        > (
            OVERTAKEN_HOLD_S + CHAINS[packet.plan.chain].lags[station]
            if packet.plan.action == Action.DELAY and station == packet.plan.station
            else IN_ORDER_HOLD_S
        )
    ]


class Troubles:
    def __init__(self, record: Record, chain: Chain) -> None:
        self.all: list[Trouble] = []
        self.settled = lambda time: time
        for tap in chain.taps:
            inline = chain.way(record.run["attach"], tap) == "inline"
            self.all += [
                Trouble("restart", tap, kill, self.heard(record, start))
                for kill, start in record.spans("kill", "start", tap)
            ]
            self.all += [Trouble("unhooked", tap, at, at + 0.2) for at in record.events("unhook", (tap,)) if not inline]
            self.all += [Trouble("overflow", tap, *span) for span in record.spans("flood", "ebb", tap) if inline]
            since = resumed = 0.0
            for paused, until in record.spans("pause", "resume", tap):
                since, resumed = paused if paused > resumed + DRAIN_S else since, until
                if full := filled_at(record, tap, since, until):
                    # tap-protocol.md: to make room, a tap only counts the oldest records of a chain that has run out.
                    self.all.append(Trouble("overflow", tap, full if inline else since, until + 0.5))
        self.all += [
            Trouble("lateness", "", at, at + 1) for at in {int(at) for at in held_too_long(record.packets[chain.name])}
        ]
        for tap, time in sorted(last_handover(packet, chain) for packet in record.packets[chain.name] if packet.lost):
            if self.all and (last := self.all[-1]).kind == "loss" and last.tap == tap and time < last.until + 0.5:
                last.until = time
            else:
                self.all.append(Trouble("loss", tap, time, time))

    @staticmethod
    def heard(record: Record, start: float) -> float:
        """A tap with an old or empty disk is of no use until it has heard from the cluster."""
        if any(what.endswith("-disk") and start - 0.5 < at <= start for at, what, _ in record.run["events"]):
            for fault in (fault for fault in record.faults if fault.name != "rolling_upgrade"):
                start = max(start, fault.end) if fault.start < start + RESTART_S else start
        return start + RESTART_S

    def near(self, first: float, last: float, wanted: Callable[[Trouble], bool] = lambda _: True) -> list[Trouble]:
        """A lost log also takes with it whatever had no saved verdict yet."""
        return [
            trouble
            for trouble in self.all
            if wanted(trouble)
            and first < trouble.until + NEAR_S
            and trouble.since < max(self.settled(last + 1.5) if trouble.loses_log else 0, last + NEAR_S)
        ]
