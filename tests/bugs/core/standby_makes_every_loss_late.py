"""Q46: with an idle standby instance, as in the first example of networks.md, each ordinary loss puts the whole chain
behind.

The link to the function loses one packet a second of 1,000. There is no fault. A reader polls the chain's freshness for
15 s, and must be behind for under a tenth of the time. The control has the same losses, and no standby.
"""

# Open: Q46
# Shows: by timing

import json
import pathlib

from harness import CONTROL, Cluster, chain, fetch, main, paced


def job():
    active = '{ name = "a", node = "witness-1", enters = ["a1:tx"], leaves = ["a2:tx"] }'
    standby = "" if CONTROL else ', { name = "b", node = "witness-3", enters = ["a6:tx"], leaves = ["a7:tx"] }'
    with Cluster(chain("a", [f"witnesses = [{active}{standby}]", ""]), witnesses=3) as cluster:
        token = pathlib.Path(cluster.root, "chainwitness-data/tenants/t.token").read_text().strip()
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 1000 50 0")
        cluster.tell("deeds 0 1000 drop:0")
        cluster.until(5)
        polls = [json.loads(fetch(token, "/v1/chains/a/verdicts?limit=1")[1])["freshness"] for _ in paced(10, 15)]
        behind, ages = sum(each["behind"] for each in polls), sorted(each["age_ms"] or 0 for each in polls)
        return behind > 15, (f"{behind} of 150 reads were behind; the median age was {ages[75]} ms, and the worst "
                             f"{ages[-1]}")


main(job)
