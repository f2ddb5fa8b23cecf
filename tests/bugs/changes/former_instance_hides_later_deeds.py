#!/usr/bin/env python3
"""A guest moves from edge server e1 to e2 as networks.md says, and `chain apply` takes e1's tagger and exit away. 2 s
later e1 is shut down. 1 s later the verifiers that are left stop for 15 s (with --brief, e2's is restarted at once, and
a spare is up).

From 3.5 s after e1 has left the chain, the first link injects packets and the last drops some. Every tap of the chain
is healthy and keeps its log, so each deed must get a finding. With --control e1's taps stay up.
"""

import signal
import sys
import time

from harness import CONTROL, Chain, Cluster, main, seconds, show, told, unknown


def job():
    chain, left = Chain(), []
    with Cluster(chain) as cluster:
        def move():
            cluster.apply(chain, tagger=[1, 2], exit=[1, 2])
            time.sleep(1)
            chain.use |= {"tagger": [2], "exit": [2]}
            time.sleep(3.5)
            cluster.apply(chain, tagger=[2], exit=[2])
            left.append(time.time())
            time.sleep(2)
            cluster.kill("verifier-1", *() if CONTROL else ("tagger-1", "exit-1"), how=signal.SIGTERM)
            time.sleep(max(0, left[0] + 3 - time.time()))
            cluster.kill(*(verifiers := ["verifier-2"] if "--brief" in sys.argv else ["verifier-2", "spare"]))
            time.sleep(0 if "--brief" in sys.argv else 15)
            cluster.start(*verifiers)

        def deed(at, n):
            return [("inject", "tagger>fw"),
                    ("drop", "ids>exit")][n // 20 % 2] if left and time.time() > left[0] + 3.5 and n % 20 == 0 else ()

        start = chain.traffic(100, 32, deed, [(1, move)])
        time.sleep(4)
        show(verdicts := cluster.verdicts(chain), start)
    harmed, ports = chain.harmed(), told(verdicts)[0]
    assert len(harmed) > 50
    if not (missed := [packet for packet in harmed if packet["port"] not in ports]):
        return False, f"all {len(harmed)} deeds were told"
    excuses = sorted({f'{v["reason"]} at {v.get("where")}' for v in verdicts if unknown(v)
                      and seconds(v["last_time"]) > left[0] + 3.5})
    kinds = {kind: sum(packet["deed"] == kind for packet in missed) for kind in ("inject", "drop")}
    return True, (f"{len(missed)} of {len(harmed)} deeds have no finding {kinds}, those of "
                  f"{missed[0]['t0'] - left[0]:.1f} to {missed[-1]['t0'] - left[0]:.1f} s "
                  f"after e1 left the chain; excuses: {', '.join(excuses)}")


main(job)
