"""A verifier that cannot reach its verdict group keeps its chains for as long as it reaches some replica of group 0.

The trigger: one link is cut, from the chain's verifier to the leader of group 1. With --whole-group it is cut off from
all five replicas of group 1, in a cluster of ten ledger nodes. The control cuts it off from every ledger node.
"""

# Fixed: F19

import sys
import time

from rig import CONTROL, Cluster, main, packet, traffic, wait_for

WHOLE = "--whole-group" in sys.argv


def story():
    with Cluster(ledgers=10 if WHOLE else 5) as cluster:

        def owner():
            return cluster.ask("/v1/operator/chains")[1]["chains"][0]["verifier"]

        def freshness_now():
            return cluster.ask("/v1/chains/web/verdicts?last=0")[1]["freshness"]

        cluster.start_all()
        traffic(lambda serial: packet(100, serial, serial % 7), 300, 80)
        time.sleep(3)
        first, group = owner(), cluster.group(1)
        lost = [replica["node"] for replica in group["replicas"]] if WHOLE else [group["leader"]]
        cluster.cut([first], [node for node in cluster.nodes if "ledger" in node] if CONTROL else lost)
        wait_for(lambda: owner() != first and not freshness_now()["behind"], 60)
        freshness = freshness_now()
        return (
            freshness["behind"],
            (
                f"after the cut, the chain of {first} is with {owner()} and its freshness is "
                f"{freshness}; status says {cluster.status()['problems']}"
            ),
        )


main(story)
