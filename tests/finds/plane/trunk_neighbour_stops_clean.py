"""H410. On a shared trunk, two packets a second to a chain with a shorter `max_delay` keep a quiet chain from ever
reading clean.

docs/networks.md, "Sharing a trunk": "each chain has its own part of the ring and its own holds."
docs/kernel-tagger.md, "Where it holds nothing": "`chainwitness status` and its log say why."

Trigger: chain a has 80 packets/s and a `max_delay` of 20 ms. Chain b has 1,000 and 3 ms. Their `mac_bits` differ,
so each carries its own MACs. Twice a second a packet goes from a's prefix to b's. With --control none does. """

# Open: H410
# Needs: cores
# Shows: by timing
from harness import main, tally, two_chains_on_a_trunk


def test():
    cluster, _ = two_chains_on_a_trunk('max_delay = "20ms"', "mac_bits = 40", 30, 500)
    packets = tally(cluster.verdicts("a", 1))
    return (
        packets.get("clean", 0) < 0.6 * sum(packets.values()),
        f"expected chain a mostly clean; got {packets}; status healthy: {cluster.healthy()}",
    )


main(test)
