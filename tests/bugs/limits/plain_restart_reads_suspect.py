"""N8086: one plain restart of a kernel witness raises a warning that packets were missing or extra. None was.

Five honest chains of 2,000 packets/s, whose first links take 0 to 100 ms. The witness is killed and started at once.
The control leaves it alone.
"""

import json
import time

from harness import CONTROL, Chain, Cluster, main


def test():
    chains = [Chain(f"d{ms}", 2000, first=f"delay={ms}") for ms in (0, 1, 5, 20, 100)]
    cluster = Cluster(chains, ledgers=1)

    def restart():
        time.sleep(9)
        if not CONTROL:
            cluster.kill("witness")
            cluster.start("witness")

    costs = cluster.carry(16, restart)
    assert costs["complete"], costs
    assert all(chain.truth["hops"][2]["passed"] == chain.truth["sent"] for chain in chains), "a packet was lost"
    incidents = map(json.loads, cluster.execute("incidents", "--json", "--data-dir", "data").stdout.splitlines())
    paged = [f"{each['chain']}: {each['summary']}" for each in incidents if each["severity"] in ("warning", "critical")]
    return bool(paged), f"warnings: {paged}"


main(test)
