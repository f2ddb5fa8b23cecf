# K108: the lab's live checker can raise a false alarm when two connections share a tag across a new key

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement and the fix are a reviewer's (a model) that wrote none of the product.

**How it showed.** False alarms for packets that passed a full tagger's ring, the lab's own injections, packets over 10 s old, and a shared tag across a new key. No
record of the lab's deeds was kept to trace them by.

**Mended.** A failed run of `faults` keeps its folder, with `deeds.log` and `verdicts.log`. The first alarm went with K6. The second is K20's: the lab held its own
injected packet for seconds, and the checker did not know that this is a true `drop`.

The record at once traced two alarms that K6's change had brought in (`faults --overlap --attach kernel --tamper 0.005 --seed 31102`). A stray's true finding about a
packet that passed a dead tagger was refused, as the packet counted as judged but had no block. And such packets were retired while their blocks waited behind a
stray with a later time.

A third showed with every tap paused (K30): a block's nameless finding took the packet that a true stray named. A benchmark with `--data-dir` now keeps `deeds.log` too.

**The shared tag.** The checker finds packets by their connection's number, which held its tag under the newest key. So one of two connections that shared a tag changed its number
in mid-block. A number now never changes. Once the key has changed, the checker knows which connections share a tag under any key, and takes their packets as possible members
of each other's blocks. A block must still hold all of its own connection's packets, and a harmed packet must still be told.

**Left.** Alarms on a starved machine, where packets may be over 10 s old, were not traced. They are in [K20](K20-false-findings-when-starved.md).

**Test.** `ConnectionIds.ConnectionsThatSharedATagKeepTheirNumbersOverANewKey` and `SharedTagTest`. For the earlier mends: `CheckerTest.TakesADropOfTheLabsOwnPacketOnlyWhereTheLabHeldIt`,
`CheckerTest.ANamelessFindingLeavesAStrayThePacketThatItNames`, `UnloggedCheckerTest.AStrayMayTellOfAPacketThatPassedUnlogged` and `Planted.AFindingAtAnotherHopIsCaughtAndCanBeTraced`. The early retiring has no test of its own.
