"""V1103: if the round trip to a witness is long, a slightly lossy chain falls behind without end, beside an idle
verifier.

A chain of 30,000 packets/s, whose second link loses 0.3%. The verifier reaches the witness over a network that loses
nothing, and takes 10 to 50 ms each way. In the control the chain loses nothing.
"""

from harness import CONTROL, Chain, Cluster, main

SECONDS = 25


def test():
    chain = Chain("web", 30000, second="-" if CONTROL else "loss=0.003")
    cluster = Cluster([chain], far=(10, 40, 0))
    costs = cluster.carry(SECONDS, patience=0)
    assert costs["unlogged"] == 0, costs
    age = chain.age_between(cluster.began + SECONDS - 5, cluster.began + SECONDS)
    seen = f"after {SECONDS} s the list is {age:.1f} s old, at {costs['verifier_cpu'] / SECONDS:.2f} cores"
    return age > 2, seen


main(test)
