"""V1102: an honest link that stands still, and then empties its queue, raises a critical incident for injection.

A chain of 12,000 packets/s. Its first link stands still for 13 s: the first 1,000 packets wait in its queue, and the
rest are lost. No ChainWitness process has a fault. A dropped packet that turns up within 30 s must not also be an
injection. In the control the link stands still for 5 s, so that it loses under 100,000 packets.
"""

import json

from harness import CONTROL, Chain, Cluster, main


def test():
    chain = Chain("web", 12000, first=f"queue=1000,from=2,until={7 if CONTROL else 15}")
    cluster = Cluster([chain])
    costs = cluster.carry(18)
    assert costs["unlogged"] == 0 and costs["complete"], costs
    incidents = map(json.loads, cluster.execute("incidents", "--json", "--data-dir", "data").stdout.splitlines())
    critical = [each["type"] for each in incidents if each["severity"] == "critical"]
    seen = f"{chain.told('drop')} drops and {chain.told('inject')} injections; critical incidents: {critical}"
    return chain.told("inject") > 0, seen


main(test)
