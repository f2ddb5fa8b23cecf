# N7601: The lab may make a packet overdue on the first link, and not own up to it.

Status: open
Class: TEST

**Found by.** A developer (a model), by reading, with [N7600](N7600-late-stall-accuses-first-link.md).

**How it showed.** On one of that run's three machines, a delivered packet read `drop 1 at tagger>firewall`. No packet there took over 342 ms from its source to the lab's first link, tagger included.
A hop has 400 ms once a packet is overtaken, so the rest of the time was spent behind the tagger.

**Likely cause.** The lab judges each part of a hop by itself. It owns up to over 1.5 s in a link, and to over 350 ms in the kernel between two stages, but to no time between the source and the first link.
A CPU that stands still there lets others' packets overtake, and the link's own delay then counts against the 400 ms. Two parts that are each under 350 ms may also add up.

**Not proven.** That packet's times were not kept, so an unknown fault of the product's is not ruled out. There is no test yet.

**To mend it,** the lab should time a hop from tap to tap, and print those times with a wrong verdict. It must not own up to time in the tagger's queues, or it would hide N7600.
