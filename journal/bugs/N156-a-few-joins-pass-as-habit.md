# N156: a link could join 16 pairs of segments under wrong checksums, or join or split one datagram, and the blocks were clean

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its script was lost with its machine, so the test was written from its report.

**How it showed.** Sixteen spoilt joins of TCP were clean. So, each seen once, were one pair of UDP datagrams joined, and one split behind an offloaded entry.

**Cause.** N62 made a habit need a tenth of the capture, but left merging at 16 frames. A recut datagram needed only to look merged.

**Fix.** Both now need a tenth of the capture's bytes. For datagrams, each capture must have that much in sizes that the other lacks, which no loss alone can cause. Less is `not_captured`: such a file is byte for byte what light merging by a card would write, so no finding is possible.

**Test.** `Accounting.AFewJoinsUnderWrongChecksumsAreNoHabit` and `AFewDatagramsThatAreJoinedOrSplitAreNoHabit`.

**Cost.** An honest capture in which merged frames are under a tenth of the bytes loses their blocks, and exits 3.
