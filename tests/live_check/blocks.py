"""Works out which packets each verdict stands for, from its flow, its count and its two times.

The tagger dates a packet while the harness is sending it. A flow's blocks are consecutive packets, so a block either
fits those moments exactly or its verdict is wrong about itself. Only where a tagger has missed packets are its members
in doubt.
"""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field

from readers import Json
from record import Packet, Record, connection_of, seconds
from topology import Chain
from traffic import Connection
from trouble import Trouble

CLOCK_SLACK_S = 0.0002
LONGEST_BLOCK_S = 1.5


@dataclass(eq=False)
class Block:
    row: Json
    kind: str  # pool, connection, strays, or open for a record that stands for all of a lost log's other blocks
    first: float
    last: float
    packets: list[Packet] = field(default_factory=list)
    maybe: list[Packet] = field(
        default_factory=list
    )  # Its own, or unlogged, or of a block that ended with the tagger's log.
    fits: bool = True
    choices: int = 1  # Where a flow begins inside a burst, several starts may fit its times.
    choice: int = 0

    @property
    def log(self) -> str:
        return str(self.row["flow"].partition("-")[0])


@dataclass
class Layout:
    name: str
    blocks: list[Block]
    skipped: list[Packet]


def dated(packet: Packet, time: float) -> bool:
    return packet.sent - CLOCK_SLACK_S <= time <= packet.came_by + CLOCK_SLACK_S


def fits(block: Block, packets: list[Packet], start: int) -> bool:
    end = start + block.row["packets"]
    return start < end <= len(packets) and dated(packets[start], block.first) and dated(packets[end - 1], block.last)


def window(packets: list[Packet], first: float, last: float, least: int = 0) -> range:
    start = end = bisect_left(packets, first - CLOCK_SLACK_S, least, key=lambda packet: packet.sent)
    while start > least and packets[start - 1].came_by >= first - CLOCK_SLACK_S:
        start -= 1
    return range(start, bisect_left(packets, last + CLOCK_SLACK_S, end, key=lambda packet: packet.sent))


def misfit(blocks: list[Block], packets: list[Packet], start: int) -> tuple[int, float]:
    """Less is better: minus how many blocks fit end to end, then how far their times are from the sender's."""
    count, error = 0, 0.0
    for block in blocks[:4]:
        if not fits(block, packets, start):
            break
        end = start + block.row["packets"]
        error += abs(packets[start].sent - block.first) + abs(packets[end - 1].sent - block.last)
        count, start = count + 1, end
    return -count, error


def fill(blocks: list[Block], packets: list[Packet]) -> None:
    """Gives each block its packets. A block takes up where the last one ended if it can."""
    at = 0
    for index, block in enumerate(blocks):
        follows = index and blocks[index - 1].row["flow"] == block.row["flow"] or block.kind == "pool"
        choices = (
            [at]
            if follows and fits(block, packets, at)
            else [start for start in window(packets, block.first, block.first, at) if fits(block, packets, start)]
        )
        block.fits, block.choices, block.packets, block.maybe = bool(choices), len(choices), [], []
        if not choices:
            block.maybe = [packets[place] for place in window(packets, block.first, block.last, at)]
            continue
        if len(choices) > 1:
            choices.sort(key=lambda k: (misfit(blocks[index:], packets, k), k))
        start = choices[min(block.choice, len(choices) - 1)]
        at = start + block.row["packets"]
        block.packets = packets[start:at]


def lay_out_log(blocks: list[Block], packets: list[Packet], gaps: list[tuple[float, float]]) -> None:
    """Fills the blocks of one log of a tagger. In `gaps` there are packets that none of them holds."""
    own: dict[Connection | None, list[Block]] = defaultdict(list)
    sent: dict[Connection | None, list[Packet]] = defaultdict(list)
    for block in blocks:
        if block.kind == "connection":
            own[connection_of(block.row)].append(block)
    for packet in packets:
        sent[packet.plan.connection].append(packet)
    pool = [block for block in blocks if block.kind == "pool"]

    def in_gap(block: Block) -> bool:
        return any(since <= block.last and block.first <= until for since, until in gaps)

    def deal(*connections: Connection | None) -> int:
        """Returns how many blocks do not fit."""
        for connection in connections:
            fill(sorted(own[connection], key=lambda block: block.first), sent[connection])
        taken = {
            packet for its_blocks in own.values() for block in its_blocks for packet in block.packets + block.maybe
        }
        fill(pool, [packet for packet in packets if packet not in taken])
        return sum(not block.fits for block in blocks)

    deal(*own)
    # The pool's exact counts settle which start is the true one.
    for unfit in [block for block in pool if not block.fits and not in_gap(block)][:20]:
        for block in [
            b
            for b in blocks
            if b.kind == "connection"
            and b.choices > 1
            and unfit.first - LONGEST_BLOCK_S <= b.first <= unfit.last + 0.01
        ]:
            if not unfit.fits:
                scores = []
                for block.choice in range(min(block.choices, 8)):
                    scores.append(deal(connection_of(block.row)))
                block.choice = scores.index(min(scores))
                deal(connection_of(block.row))
    for block in blocks:
        block.fits |= in_gap(block) and 0 < block.row["packets"] <= len(block.maybe)


def lay_out(record: Record, chain: Chain, troubles: list[Trouble]) -> Layout:
    types = {flow["flow"]: flow["type"] for flow in record.run["flows"][chain.name]}
    blocks = [
        Block(
            row,
            "open" if row["range"][1] is None else types.get(row["flow"], "unlisted"),
            seconds(row["first_time"]),
            seconds(row["last_time"]),
        )
        for row in record.run["verdicts"][chain.name]
    ]
    inline = chain.way(record.run["attach"], chain.taps[0]) == "inline"
    packets = [p for p in record.packets[chain.name] if p.sent and (p.order or not inline)]
    gaps = [(t.since, t.until) for t in troubles if t.tap == chain.taps[0] and t.kind in ("overflow", "unhooked")]
    logs: dict[str, list[Block]] = defaultdict(list)
    for block in blocks:
        if block.kind in ("pool", "connection"):
            logs[block.log].append(block)
    for log, its in logs.items():
        # A log's last pool blocks lie among the packets of longer blocks that never got verdicts of their own.
        ends = [
            (block.first - CLOCK_SLACK_S, block.last) for block in blocks if block.kind == "open" and block.log == log
        ]
        span = window(packets, min(block.first for block in its), max(block.last for block in its))
        lay_out_log(its, packets[span.start : span.stop], gaps + ends)
    taken = {packet for block in blocks for packet in block.packets + block.maybe}
    rest = [packet for packet in packets if packet not in taken and packet.order]
    for block in blocks:
        if block.kind == "open":
            block.packets = [rest[place] for place in window(rest, block.first, block.last)]
            taken = set(block.packets)
            rest = [packet for packet in rest if packet not in taken]
    return Layout(chain.name, blocks, rest)
