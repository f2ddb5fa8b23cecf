"""N8091: a tap that hangs in its reload stops all verdicts of a chain that has other instances, for two minutes.

The exit has two instances. The idle one is reloaded, and its old process is paused before the new one starts.
The chain's list may not fall 20 s behind. In the control the old process is killed instead.
"""

import fcntl
import json
import pathlib
import signal

from harness import CONTROL, Cluster, main, two_exits
from testbed.reading import fetch


def job():
    settings, second_exit = two_exits()
    with Cluster(settings, nodes=second_exit) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3 a4 a5")
        cluster.tell("flow 0 500 50 0")
        cluster.until(2)
        cluster.processes["old"] = cluster.processes["exit-b"]
        cluster.signal(signal.SIGUSR2, "old")
        with open(f"{cluster.root}/chainwitness-data/state/exit-b/lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
        (cluster.kill if CONTROL else cluster.pause)("old")
        cluster.start("exit-b")
        token, ages = pathlib.Path(cluster.root, "chainwitness-data/tenants/t.token").read_text().strip(), []
        for moment in range(5, 35, 5):
            cluster.until(moment)
            ages.append(json.loads(fetch(token, "/v1/chains/a/verdicts?limit=1")[1])["freshness"]["age_ms"])
        return max(ages) > 20_000, f"the list was behind by {ages} ms"


main(job)
