"""V1108: a link that also copies packets has its losses told with `packets: 0`, and its incident gives a far smaller
rate.

A chain of 12,000 packets/s in 20 connections. Its first link loses 5%, and copies 5%. The last `drop` incident must
give at least half of the true rate, and be a warning. In the control the link copies nothing.
"""

import re

from harness import CONTROL, Chain, Cluster, main


def test():
    chain = Chain("web", 12000, flows=20, first="loss=0.05" if CONTROL else "loss=0.05,copy=0.05")
    cluster = Cluster([chain])
    costs = cluster.carry(25)
    assert costs["unlogged"] == 0 and costs["complete"], costs
    incidents = cluster.execute("incidents", "--type", "drop", "--data-dir", "data").stdout
    rate, severity = re.findall(r"lately lost ([\d.]+)% of its packets \[(\w+)", incidents)[-1]
    counted = chain.summary()["found"].get("drop at tagger>fw", 0)
    seen = (f"{counted} of {chain.truth['hops'][0]['lost']} drops are in `packets`; the last incident says {rate}%, "
            f"and is `{severity}`")
    return float(rate) < 2.5 or severity == "info", seen


main(test)
