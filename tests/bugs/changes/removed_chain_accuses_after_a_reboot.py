#!/usr/bin/env python3
"""A chain with honest traffic is removed. Once `chain remove` has returned, its traffic is taken off its second
function. A second later the edge server (tagger, exit and verifier) crashes, and is back after 2 s.

Packets that come after the removal get no verdict, so the chain must end with no finding and no incident of tampering
or loss. With --control the server stays up. --tagger and --verifier name the only nodes that crash, and with --stop
they are stopped in good order. With --reload the server is reloaded, as in an upgrade.
"""

import signal
import sys
import time

from harness import CONTROL, Chain, Cluster, background, main, seconds, show, told


def job():
    chain, removed = Chain(), []
    nodes = [] if CONTROL else [f"{role}-1" for role in ("tagger", "verifier")
                                if f"--{role}" in sys.argv] or ["tagger-1", "exit-1", "verifier-1"]
    with Cluster(chain) as cluster:
        def remove():
            cluster.run("chain", "remove", chain.name)
            removed.append(time.time())

        def crash():
            time.sleep(max(0, removed[0] + 2 - time.time()))
            if "--reload" in sys.argv:
                cluster.kill("verifier-1", how=signal.SIGTERM)
                for thread in [background(cluster.reload, node)
                               for node in ("tagger-1", "exit-1")] + [background(cluster.start, "verifier-1")]:
                    thread.join()
                return
            cluster.kill(*nodes, how=signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
            time.sleep(2)
            cluster.start(*nodes)

        start = chain.traffic(100, 14, lambda at, n: ("reroute", "ids") if removed and time.time() > removed[0] + 1
                              else (), [(4, remove), (5, crash)])
        deadline = time.time() + 130
        while "closing" in cluster.run("chain", "list", "--removed") and time.time() < deadline:
            time.sleep(0.5)
        show(verdicts := cluster.verdicts(chain), start)
        incidents = [f"{each['severity']} {each['type']}" for each in cluster.get("/v1/incidents")["incidents"]
                     if each["type"] in ("drop", "tampering", "blackout")]
    if not (kinds := told(verdicts)[1]):
        return False, "the removed chain has no finding"
    times = [seconds(v["first_time"]) - removed[0] for v in verdicts if v["findings"]]
    return True, (f"the removed chain has findings {dict(kinds)}, in verdicts that begin {min(times):.1f} to "
                  f"{max(times):.1f} s after `chain remove` returned; incidents: {incidents}")


main(job)
