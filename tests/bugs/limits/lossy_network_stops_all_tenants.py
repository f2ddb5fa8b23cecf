"""V1001: on a network that loses a fifth of its packets, chains fall behind without end.

Tenant `lossy` has 12,000 packets/s, and its second link loses 20%. So does the network between the verifier and the
witness, whose round trip is 100 ms. Tenant `quiet` has 300 packets/s. After a minute neither list may be over 10 s old.
In the control the network to the witness loses nothing.
"""

# Open: V1001
# Shows: by timing

from harness import CONTROL, Chain, Cluster, main

SECONDS = 60


def test():
    lossy, quiet = Chain("lossy", 12000, second="loss=0.2"), Chain("quiet", 300, flows=5)
    cluster = Cluster([lossy, quiet], far=(50, 0, 0 if CONTROL else 0.2))
    cluster.carry(SECONDS, patience=0)
    ages = [chain.age_between(cluster.began + SECONDS - 10, cluster.began + SECONDS) for chain in (quiet, lossy)]
    return max(ages) > 10, f"the quiet tenant's list is {ages[0]:.1f} s old, and the lossy one's {ages[1]:.1f} s"


main(test)
