"""A verifier that cannot reach its verdict group keeps its chains for as long as it reaches some replica of group 0.

The trigger: one link is cut, from the chain's verifier to the leader of group 1. With --whole-group it is cut off from
all five replicas of group 1, in a cluster of ten ledger nodes. The control cuts it off from every ledger node.
"""

# Fixed: F19

import json
import subprocess
import sys
import time

from fleet import CONTROL, ledger, main, wait

WHOLE = "--whole-group" in sys.argv


def scene(f):
    f.head = "groups = 1\n"
    for number in range(6, 11) if WHOLE else ():
        f.nodes |= ledger(number)
    f.nodes["second"] = f.nodes["verifier"] | {"port": 7403}
    group_ids = {node: 7000 + n for n, node in enumerate(f.nodes)}  # By which the filter knows their packets.
    launch = f.launch
    f.launch = lambda label, words: launch(label, words, group=group_ids[label])

    def owner():
        return json.loads(f.get("/v1/operator/chains")[1])["chains"][0]["verifier"]

    def freshness_now():
        return f.page(query="last=0")["freshness"]

    f.boot()
    f.traffic(seconds=80)
    time.sleep(3)
    first, group = owner(), f.group(1)
    lost = [replica["node"] for replica in group["replicas"]] if WHOLE else [group["leader"]]
    lost = [node for node in f.nodes if "ledger" in node] if CONTROL else lost
    port = 7400 if first == "verifier" else 7403
    rule = "; ".join(
        f"meta skgid {group_ids[first]} ip daddr {f.nodes[node]['host']} tcp dport 7500 drop; "
        f"meta skgid {group_ids[node]} tcp dport {port} drop"
        for node in lost
    )
    subprocess.run(["nft", f"table ip t {{ chain c {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    wait(lambda: owner() != first and not freshness_now()["behind"], 60, 0.2)
    freshness = freshness_now()
    return (
        freshness["behind"] or owner() == first,
        f"after the cut, the chain of {first} is with {owner()} and its freshness is "
        f"{freshness}; status says {f.status()['problems']}",
    )


main(scene)
