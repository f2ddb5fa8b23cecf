"""V713. A chain's unverifiable blocks of one reason and place make one `coverage_lost` incident, which is a `warning`
once its contents have been unknown for 10 s. Findings of one kind at one place make one incident (tenants.md,
Incidents).

A chain's guests span 34 servers (the limit is 64), each with a tagger and an exit. The taps of 33 die, as after a bad
rollout, and stay dead for 30 s. With `--tampering` the function also injects a packet every second. The fault
stands if a pager from `warning` up gets no `coverage_lost`, if there are over three such incidents for each dead tap,
or if the injections make more than one incident.

Control: the taps of 30 servers die.
"""

import collections
import sys

from harness import CONTROL, chain, frame, instances, main, paced, time, writer

SERVERS, LOST = 34, 30 if CONTROL else 33


def scene(cluster):
    def points(own, way):
        return [[f"ports/web:{way}"] + [f"{own}:{way}"] * (n == 0) for n in range(SERVERS)]

    cluster.apply(chain(instances("tagger", points("in1", "rx")), instances("exit", points("out1", "tx"))), "--wait")
    cluster.stream(100)
    time.sleep(12)
    pushed = cluster.webhook("--severity", "warning")
    cluster.kill(*(f"{role}-{SERVERS - n}" for role in ("tagger", "exit") for n in range(LOST)))
    line = writer("fb-in")
    for serial in paced(1, 30):
        if "--tampering" in sys.argv:
            line.send(frame(serial, 7))
    time.sleep(3)
    cluster.settle()

    def count(incidents):
        return dict(collections.Counter(f"{each['severity']} {each['type']}" for each in incidents))

    feed, pages = count(cluster.lines("incidents", "--all")), count(pushed)
    is_split = feed.get("info coverage_lost", 0) > 6 * LOST or feed.get("critical tampering", 0) > 1
    return "warning coverage_lost" not in pages or is_split, (
        f"with {LOST} of {SERVERS} servers unwatched for 30 s, the feed has {feed}, and the pager got {pages}"
    )


main(scene, taggers=SERVERS, exits=SERVERS)
