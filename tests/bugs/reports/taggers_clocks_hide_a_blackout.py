"""V702. A function that was passing traffic and then lets nothing through for 2 s and 20 packets is a critical
`blackout` (tenants.md, Incidents), also when clocks are wrong (the brief, Promises).

A chain has taggers on two servers, each with 300 packets/s. The second one's wall clock is 45 s fast, or with
`--near` 5 s. The firewall lets nothing through for 25 s. The fault stands if the feed has no `blackout` of at least
half of the 15,000 blocked packets, or a webhook gets none.

Control: both clocks are right.
"""

import sys

from harness import CONTROL, TWO_TAGGERS, chain, count_of, main, shell, time
from testbed.clocks import faked

ERROR = "+0" if CONTROL else "+5" if "--near" in sys.argv else "+45"


def scene(cluster):
    cluster.apply(chain(TWO_TAGGERS, function="may_drop = true"), "--wait")
    pushed = cluster.webhook("--severity", "warning")
    time.sleep(1)
    streams = [cluster.stream(300), cluster.stream(300, "gen2", 4001)]
    time.sleep(6)
    shell("ip", "link", "set", "inside", "down")
    time.sleep(0.5)
    passed = count_of("sink1")
    time.sleep(24.5)
    assert passed > 3000 and count_of("sink1") == passed
    shell("ip", "link", "set", "inside", "up")
    time.sleep(6)
    for stream in streams:
        stream.kill()
    time.sleep(3)
    cluster.settle()
    time.sleep(3)
    incidents = cluster.lines("incidents", "--all")
    blackouts = [each["summary"] for each in incidents if each["type"] == "blackout"]
    is_whole = any(each["type"] == "blackout" and each["packets"] >= 7500 for each in incidents)
    return not is_whole or not any(each["type"] == "blackout" for each in pushed), (
        f"with a clock off by {ERROR} s, 25 s in which nothing passed gave the blackouts {blackouts}, among "
        f"{len(incidents)} "
        f"incidents; a pager from `warning` up got {[(each['type'], each['severity']) for each in pushed]}"
    )


main(scene, taggers=2, environments={"tagger-2": faked(FAKETIME=ERROR)})
