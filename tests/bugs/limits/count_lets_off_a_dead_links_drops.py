"""N8087: a chain that a dead link puts into a count has about a fifth of its drops in no finding.

A chain of 15,000 packets/s, on a verifier with 32 MiB. Its second link is dead for 9 s. No node has a fault.
The control has the default memory. Run it in tests/bugs/limits.
"""

from harness import CONTROL, Chain, Cluster, main


def test():
    chain = Chain("web", 15000, second="loss=1,from=3,until=12")
    cluster = Cluster([chain], ledgers=1, verifier="" if CONTROL else "memory_mib = 32")
    costs = cluster.carry(16)
    assert costs["unlogged"] == 0 and costs["complete"], costs
    told, lost = chain.told("drop"), chain.truth["hops"][2]["lost"]
    return told < 0.99 * lost, f"{told} of {lost} drops were told"


main(test)
