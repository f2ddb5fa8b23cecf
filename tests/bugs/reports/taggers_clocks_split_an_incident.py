"""V703. Findings of one kind at one place, none over 30 s after the last, make one incident, and its `chain_drop_rate`
is that of the chain's last one to two minutes (src/gateway/README.md, Incidents), also when clocks are wrong.

A chain has taggers on two servers, each with 2,000 packets/s, and the second one's wall clock is 130 s slow. After 15 s
without loss, the function loses one packet a second of the first tagger's, which is 0.025% of the chain's. The fault
stands if that makes several `drop` incidents, or one of the severity `warning`.

Control: both clocks are right. There is then one incident, which is `info`, and nobody is paged.
"""

from harness import CONTROL, DROPPED_PORT, TWO_TAGGERS, chain, frame, main, paced, time, writer
from testbed.clocks import faked

ERROR = "+0" if CONTROL else "-130"


def scene(cluster):
    cluster.apply(chain(TWO_TAGGERS), "--wait")
    pushed = cluster.webhook("--severity", "warning")
    time.sleep(1)
    cluster.stream(2000), cluster.stream(2000, "gen2", 4001)
    time.sleep(15)
    line = writer("gen1")
    for serial in paced(1, 25):
        line.send(frame(serial, 5000 + serial, DROPPED_PORT))
    time.sleep(4)
    cluster.settle()
    time.sleep(2)
    drops = cluster.lines("incidents", "--all", "--type", "drop")
    assert sum(each["dropped"] for each in drops) == 25, drops
    pages = [each for each in pushed if each["type"] == "drop"]
    return len(drops) > 1 or bool(pages), (
        f"with a clock off by {ERROR} s, 25 drops among 160,000 packets made {len(drops)} incident(s) and "
        f"{len(pages)} page(s); "
        f"the chain is said to have lost up to {max(each['chain_drop_rate'] for each in drops):.3%}"
    )


main(scene, taggers=2, environments={"tagger-2": faked(FAKETIME=ERROR)})
