"""H408. On a shared trunk, one packet between two chains makes the chain with the short `max_delay` wait out the
other's long hold.

Promise 1: "No packet waits ... longer than the chain's `max_delay`". docs/networks.md, "Sharing a trunk": "each
chain has its own part of the ring and its own holds."

Trigger: chain a has a `max_delay` of 20 ms, and chain b of 3 ms. Their `mac_bits` differ, so each carries its own
MACs. Every 1.9 s one packet goes from a's prefix to b's. Packets that are b's alone are timed. With --control no
packet goes between them. """

# Open: H408
# Needs: cores
# Shows: by timing
from harness import main, two_chains_on_a_trunk


def test():
    _, got = two_chains_on_a_trunk('max_delay = "20ms"', "mac_bits = 40", 60, 1900, rate=40)
    late = {serial for serial, delay in got if delay > 0.006}
    in_a_row = sum(serial + 1 in late for serial in late)  # A stall of the sender itself makes only single ones late.
    return (
        in_a_row > 3,
        (
            f"expected no packet of chain b held over its 3 ms; {len(late)} took over 6 ms, {in_a_row} of them in a"
            f" row; the longest {1000 * max(delay for _, delay in got):.1f} ms"
        ),
    )


main(test)
