"""H209. While one of two taggers is dead, the blocks of the healthy one are unverifiable too.

Promise: networks.md, of an instance whose tap does not answer: "Packets that pass the other instances are clean as
usual."
Trigger: two entries carry honest traffic, and the second's tagger is killed. The control kills nothing.
"""

# Open: H209
# Shows: by timing
import time

from harness import CONTROL, during, firewalls, is_sound, main, outcomes


def scenario(lab):
    lab.end("north", 21)
    taggers = [
        {"name": "west", "node": "tagger", "at": ["west:rx"]},
        {"name": "north", "node": "tagger2", "at": ["north:rx"]},
    ]
    firewalls(lab, "tagger2")
    lab.apply(lab.chain(lab.function("fw"), lab.function("ips"), taggers=taggers), wait=True)
    lab.traffic("west", 2)
    lab.traffic("north", 2, src="203.0.113.2")
    lab.warm()
    if not CONTROL:
        lab.kill("tagger2")
    time.sleep(6)
    start = time.time()
    time.sleep(10)
    end = time.time()
    verdicts = during(lab.settled(start, after=8), start, end)
    sent = sum(1 for at, entry, _ in list(lab.sent.values()) if entry == "west" and start < at < end)
    sound = sum(each["packets"] for each in verdicts if is_sound(each))
    return (
        sound >= 0.9 * sent,
        f"expected the healthy entry's {sent} packets to be clean; came {sound}, in {outcomes(verdicts)}",
    )


main(scenario)
