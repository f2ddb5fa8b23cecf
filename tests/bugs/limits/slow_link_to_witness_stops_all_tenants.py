"""V1105: once one tenant's fetches time out at a witness, no tenant with a function there gets any more verdicts.

The witness can send its verifier only 500 kbit/s, with no loss. Tenant `lossy` has 12,000 packets/s, and its second
link loses 1% from the fifth second. Tenant `quiet` has 300 packets/s, unharmed, and needs under a twentieth of that
link. `lossy` cannot keep up, but `quiet` must. In the control `lossy` loses nothing.
"""

from harness import CONTROL, Chain, Cluster, main, shell

SECONDS = 40


def test():
    lossy, quiet = Chain("lossy", 12000, second="-" if CONTROL else "loss=0.01,from=5"), Chain("quiet", 300, flows=5)
    cluster = Cluster([lossy, quiet], far=(1, 0, 0))
    shell(*"tc qdisc add dev far root tbf rate 500kbit burst 10k limit 30k".split())
    costs = cluster.carry(SECONDS, patience=0)
    assert costs["unlogged"] == 0, costs
    ages = [chain.age_between(cluster.began + SECONDS - 5, cluster.began + SECONDS) for chain in (quiet, lossy)]
    seen = f"after {SECONDS} s the quiet tenant's list is {ages[0]:.1f} s old, and the lossy one's {ages[1]:.1f} s"
    return ages[0] > 4, seen


main(test)
