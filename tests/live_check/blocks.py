"""Works out which packets each verdict stands for, from its flow, its count and its two times.

The tagger dates a packet while the harness is sending it. A flow's blocks are consecutive packets, so a block either
fits those moments exactly or its verdict is wrong about itself. Only where a tagger has missed packets are its members
in doubt.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import combinations, islice, product

from readers import Json
from record import Packet, Record, connection_of, seconds
from topology import Chain
from traffic import Connection
from trouble import Trouble

CLOCK_SLACK_S = 0.0002
LONGEST_BLOCK_S = 1.5
MOST_TRIES = 300  # For one block of the pool. If they run out, the block is a violation.


@dataclass(eq=False)
class Block:
    row: Json
    kind: str  # pool, connection, strays, or open for a record that stands for all of a lost log's other blocks
    first: float  # When the tagger took them up: the verdict's times, and what it says that they waited.
    last: float
    packets: list[Packet] = field(default_factory=list)
    maybe: list[Packet] = field(
        default_factory=list
    )  # Its own, or unlogged, or of a block that ended with the tagger's log.
    fits: bool = True
    follows: bool = True  # No packet of the flow lies between it and the block before.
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
    for block in blocks:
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
        if len(choices) > 1:
            scores = sorted((*misfit(blocks[index:], packets, start), start) for start in choices)
            choices = [start for count, _, start in scores if count == scores[0][0] or block.kind == "pool"]
        block.fits, block.choices, block.packets, block.maybe = bool(choices), len(choices), [], []
        if not choices:
            block.maybe = [packets[place] for place in window(packets, block.first, block.last, at)]
            continue
        start = choices[min(block.choice, len(choices) - 1)]
        block.follows = start == at or not index
        at = start + block.row["packets"]
        block.packets = packets[start:at]


def other_starts(blocks: list[Block]) -> Iterator[dict[Block, int]]:
    """Every other way to choose these blocks' starts, those that change the fewest first."""
    others = {block: [each for each in range(block.choices) if each != block.choice] for block in blocks}
    for count in range(1, len(blocks) + 1):
        for some in combinations(blocks, count):
            yield from (dict(zip(some, choices)) for choices in product(*map(others.get, some)))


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

    def deal(*connections: Connection | None) -> list[Block]:
        """Returns the pool's blocks that do not fit, or do not take up where the last one ended."""
        for connection in connections:
            fill(sorted(own[connection], key=lambda block: block.first), sent[connection])
        taken = {
            packet for its_blocks in own.values() for block in its_blocks for packet in block.packets + block.maybe
        }
        rest = [packet for packet in packets if packet not in taken]
        fill(pool, rest)
        return [block for block in pool if not (block.fits and block.follows or in_gap(block))]

    def choose(starts: dict[Block, int]) -> list[Block]:
        for block, choice in starts.items():
            block.choice = choice
        return deal(*{connection_of(block.row) for block in starts})

    # The pool's exact counts settle which start is the true one. A wrong one shows anywhere in its flow's life.
    ends = {block.row["flow"]: block.last for block in blocks}
    unfit, tried = deal(*own), set[Block]()
    while first := next((block for block in unfit if block not in tried), None):
        tried.add(first)
        unsure = [
            block
            for block in blocks
            if block.kind == "connection"
            and block.choices > 1
            and block.first <= first.last + LONGEST_BLOCK_S
            and ends[block.row["flow"]] >= first.first - 2 * LONGEST_BLOCK_S
        ]
        unsure.sort(key=lambda block: abs(block.first - first.first))
        for starts in islice(other_starts(unsure), MOST_TRIES):
            before = {block: block.choice for block in starts}
            then = choose(starts)
            if first not in then and all(block in unfit or block.first > first.first for block in then):
                unfit = then
                break
            choose(before)
    # In a gap, a pool's block that leaves packets out before it has fitted its count only by chance.
    for block in pool:
        if in_gap(block) and not block.follows:
            taken = {packet for other in blocks if other is not block for packet in other.packets + other.maybe}
            within = (packets[place] for place in window(packets, block.first, block.last))
            block.packets, block.maybe = [], [packet for packet in within if packet not in taken]
    for block in blocks:
        block.fits |= in_gap(block) and 0 < block.row["packets"] <= len(block.maybe)


def lay_out(record: Record, chain: Chain, troubles: list[Trouble]) -> Layout:
    types = {flow["flow"]: flow["type"] for flow in record.run["flows"][chain.name]}
    blocks = [
        Block(
            row,
            "open" if row["range"][1] is None else types.get(row["flow"], "unlisted"),
            seconds(row["first_time"]) + row.get("waited_us", (0, 0))[0] / 1e6,
            seconds(row["last_time"]) + row.get("waited_us", (0, 0))[1] / 1e6,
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
