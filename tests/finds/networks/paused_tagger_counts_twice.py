"""H213. If one of two taggers is paused for 5 s, its packets of that time get two verdicts each.

Promise 2, in promises.md: broken when "a packet is in no block or in two"; failures.md, "Strays do not count the
packets that may already have a verdict."
Trigger: two entries carry honest traffic, and the second's tagger is paused for 5 s. The control has no pause.
"""

# Open: H213
# Shows: by timing
import time

from harness import CONTROL, firewalls, main, outcomes


def scenario(lab):
    lab.end("north", 21)
    taggers = [
        {"name": "west", "node": "tagger", "at": ["west:rx"]},
        {"name": "north", "node": "tagger2", "at": ["north:rx"]},
    ]
    firewalls(lab, "tagger2")
    lab.apply(lab.chain(lab.function("fw"), lab.function("ips"), taggers=taggers), wait=True)
    time.sleep(2)
    senders = [lab.traffic("west", 2), lab.traffic("north", 2, src="203.0.113.2")]
    lab.warm()
    if not CONTROL:
        lab.pause("tagger2")
    time.sleep(5)
    lab.resume("tagger2")
    time.sleep(8)
    for sender in senders:
        sender["rate"] = 0
    time.sleep(10)
    verdicts = lab.verdicts()
    counted = sum(each["packets"] for each in verdicts)
    return (
        counted == len(lab.sent),
        f"expected verdicts on the {len(lab.sent)} packets sent; came {counted}, in {outcomes(verdicts)}",
    )


main(scenario)
