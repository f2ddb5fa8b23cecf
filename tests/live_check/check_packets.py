"""Checks the packets: their bytes, their order, their wait, and that taps lose or stop none while they run."""

from collections.abc import Iterator

from check_reads import is_steady
from record import Packet, Record
from tally import Tally
from topology import Chain
from traffic import Connection
from trouble import Troubles, last_handover

IN_FLIGHT_S = 0.1  # tap-protocol.md: a tap that holds a packet for longer than this was stalled.


def crossings(packet: Packet, chain: Chain) -> Iterator[tuple[str, float, float]]:
    """Each tap that passed the packet on, with when it got it and when the next station did."""
    for station, (handed, back) in enumerate(zip((packet.sent, *packet.passed), packet.seen)):
        if handed and back:
            yield chain.taps[(station + 1) // 2], handed, back


def check_packets(record: Record, chain: Chain, troubles: Troubles, tally: Tally) -> None:
    inline = {tap: chain.way(record.run["attach"], tap) == "inline" for tap in chain.taps}
    pauses = {tap: record.spans("pause", "resume", tap) for tap in chain.taps}
    down = {
        tap: [(t.since, t.until) for t in troubles.all if t.tap == tap and t.kind in ("restart", "overflow")]
        for tap in chain.taps
    }
    tagger = chain.taps[0]

    def judge_loss(packet: Packet) -> None:
        tap, time = last_handover(packet, chain)
        if inline[tap] and any(since - IN_FLIGHT_S <= time <= until for since, until in down[tap]):
            tally.counts["packets_lost_by_dead_or_full_inline_taps"] += 1
        elif inline[tap] and any(since - IN_FLIGHT_S <= time <= until for since, until in pauses[tap]):
            tally.counts["packets_lost_by_paused_inline_taps"] += 1
        elif inline[tap] or tap != tagger:
            tally.broke("packet_lost_by_live_tap", tap, packet)
        else:
            tally.broke("packet_lost_by_kernel_tagger", tap, packet)

    newest: dict[Connection, int] = {}
    for packet in record.packets[chain.name]:
        tally.counts["packets"] += bool(packet.sent)
        if packet.changed or packet.repeated:
            tally.broke("bytes_changed" if packet.changed else "packet_repeated", packet)
        if packet.order:
            if packet.order < newest.get(packet.plan.connection, 0):
                tally.broke("connection_reordered", packet)
            newest[packet.plan.connection] = packet.order
            if packet.seen[-1] and is_steady(record, packet.sent, packet.left):
                tally.samples["tagger_wait_ms"].append(packet.seen[0] - packet.sent)
                tally.samples["exit_wait_ms"].append(packet.seen[-1] - packet.passed[-2])
        for tap, handed, back in crossings(packet, chain):
            if back - handed > IN_FLIGHT_S and not any(
                inline[tap] and since - IN_FLIGHT_S <= handed <= until + 1 for since, until in down[tap] + pauses[tap]
            ):
                tally.broke("packet_held_by_live_tap", f"{tap} held it {back - handed:.3f} s", packet)
        if packet.lost:
            judge_loss(packet)
