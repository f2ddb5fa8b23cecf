"""V1101: a verifier that is drained while a busy chain's link is dead tells nothing of the last 3 s, on any hop.

A chain of 30,000 packets/s. Its second link is dead for 10 s, and its first link alters one packet in 2,000.
Six seconds into the outage the operator drains the chain's verifier (with --kill, it is killed). No tap has any
trouble, so every deed must be told. The control leaves the verifier alone.
"""

import sys
import time

from harness import CONTROL, Chain, Cluster, main


def test():
    chain = Chain("web", 30000, flows=100, first="alter=0.0005", second="loss=1,from=4,until=14")
    cluster = Cluster([chain], verifiers=2)

    def move():
        time.sleep(10)
        owner = max(cluster.verifiers, key=cluster.cpu)
        if "--kill" in sys.argv:
            cluster.verifiers.remove(owner)
            cluster.kill(owner)
        else:
            cluster.execute("node", "drain", owner, "--data-dir", "data")

    costs = cluster.carry(18, (lambda: None) if CONTROL else move)
    assert costs["unlogged"] == 0 and costs["complete"], costs
    seen, (first, _, second) = chain.summary(), chain.truth["hops"]
    drops, changes = (chain.told(kind) for kind in ("drop", "modify"))
    return drops < second["lost"] or changes < first["altered"], (
        f"{drops} of {second['lost']} drops and {changes} of {first['altered']} changes were told;"
        f" {seen['packets'].get('tap_blind', 0)} packets read tap_blind"
    )


main(test)
