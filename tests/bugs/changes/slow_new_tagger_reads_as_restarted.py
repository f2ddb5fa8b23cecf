#!/usr/bin/env python3
"""A second tagger is listed for a chain that has had a new key, while it is paused for 2 s (with --cut: cut off). No
node ever restarts.

The tenant must not be told that a tagger restarted. With --control the tagger is not paused.
"""

# Open: V201
# Shows: by timing

import sys
import time

from harness import CONTROL, Chain, Cluster, background, main, seconds, show


def job():
    chain = Chain()
    with Cluster(chain) as cluster:
        cluster.run("chain", "rotate-key", chain.name)
        away, back = (cluster.cut, cluster.mend) if "--cut" in sys.argv else (cluster.pause, cluster.resume)

        def join():
            chain.wire("tagger", 2)
            if not CONTROL:
                away("tagger-2")
                background(lambda: (time.sleep(2), back("tagger-2")))
            cluster.apply(chain, tagger=[1, 2])
            chain.use["tagger"] = [1, 2]

        start = chain.traffic(100, 12, steps=[(3, join)])
        show(verdicts := cluster.verdicts(chain), start)
        incidents = [each for each in cluster.get("/v1/incidents")["incidents"]
                     if each.get("reason") == "tagger_restarted"]
    if not (records := [v for v in verdicts if v.get("reason") == "tagger_restarted"]):
        return False, "no tagger restarted, and no verdict says so"
    record = records[0]
    return True, (f"no node restarted, but block {record['block']} of flow {record['flow']} is an open-ended "
                  f"tagger_restarted at {record['where']}, "
                  f"from {seconds(record['first_time']) - start:.1f} to {seconds(record['last_time']) - start:.1f} "
                  f"s, with {len(incidents)} incident(s) of that reason")


main(job)
