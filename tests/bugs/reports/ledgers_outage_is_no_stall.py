"""V714. A chain whose verdicts have been behind for 30 s has a `stalled` incident (tenants.md, Incidents).

The chain's ledger group is killed under traffic, and started again after 45 s. The fault stands if the feed then has no
`stalled` incident, nor any other warning, so that the pager and the month's report keep no trace of the outage.

Control: the group is paused for as long, and not killed.
"""

import time

from harness import CONTROL, chain, main


def scene(cluster):
    cluster.apply(chain(), "--wait")
    pushed = cluster.webhook("--severity", "warning")
    cluster.stream(100)
    time.sleep(6)
    (cluster.pause if CONTROL else cluster.kill)("ledger-1")
    time.sleep(45)
    (cluster.resume if CONTROL else cluster.start)("ledger-1")
    time.sleep(12)
    cluster.settle()
    counts = cluster.report()[0]["incident_counts"]
    return "warning" not in counts, (f"after 45 s with no verdicts, the report counts {counts}, and {len(pushed)} "
                                     "were pushed")


main(scene)
