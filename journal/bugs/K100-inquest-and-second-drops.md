# K100: the lab's account of vanished packets was loosened without review

Status: not a bug

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** Four commits took starved runs from thousands of wrong verdicts to nearly none.

**Judgement.** Each new excuse rests on the lab's own record, never on the product's word: it never sent the packet on, its own socket overflowed
then, or it has not read that far. A second drop needs a recorded hold, and is spent once. Promise 4 calls such packets dropped. The price is that a
starved run checks less. What a misreport near them does to a run is K107.

**Test.** `CheckerTest.TakesASecondDropOnlyOfAPacketThatALinkHeldAndTheLabThenLost`, `CatchesATapsOwnLossCalledADrop`.

**Second opinion.** Another developer (a model) read `Station::inquest` and the uses of `second_drops`, and agrees. No branch reads a verdict. "A packet lost inside the chain, or held there past a stated limit, is a `drop`" (promise 4) covers both excuses. It did not rerun the starved runs.
