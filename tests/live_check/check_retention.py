"""Holds what retention erased against the times of the blocks, and against what readers were told."""

from blocks import Layout
from record import Record
from tally import Tally
from topology import Chain


def check_retention(record: Record, chain: Chain, layout: Layout, tally: Tally) -> None:
    tally.counts["verdicts_erased"] += record.erased[chain.name]
    for answer in record.answers:
        if answer.get("oldest_of") != chain.name or not answer["oldest"]:
            continue
        story = f"{chain.name} began with #{answer['oldest']} at {answer['got'] - tally.start:.3f} s"
        newest = max((block.last for block in layout.blocks[: answer["oldest"]] if block.kind != "open"), default=0)
        if answer["got"] - newest < record.run["retention"]:
            tally.broke("erased_too_soon", story, f"a block had ended {answer['got'] - newest:.3f} s before")
        if not answer["expired"]:
            tally.broke("erased_untold", story)
