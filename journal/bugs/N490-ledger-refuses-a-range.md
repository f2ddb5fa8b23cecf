# N490: a ledger refused an honest finding with a range, and its verifier lost the chain

Status: fixed

**Found by.** A developer (a model), in the verifier's log while overloading inline taps for [K23](K23-overloaded-inline-taps-accuse.md). It came with [F31](F31-unknown-reason-stops-gateway.md)'s fix, so no release had it.

**How it showed.** "chain 17 was taken over: a verdict has an unknown reason, range or address", 2 to 7 times in each of five runs of `bench cluster --attach inline --placement together --trains-from 0 --chains 48 --servers 1`
at 150,000 to 300,000 packets/s. The chain's verdicts then waited for a new claim and a replay. The lab's checker does not look for that.

**Cause.** A verifier writes a page's block numbers as differences from the last that it saved. The leader checked the page as if it stood alone. So block 7 after another flow's block 7 was read as block 0, and
a range of one block before it as impossible. It needs no overload, only a finding with a range.

**Fix.** The range is checked only in a page that stands alone. For a relative one the check had been no guard, since a writer chooses the differences. Readers already cut a range to fit.
The page's other checks do not depend on what came before it, except that a name carried over is not weighed.

**Test.** `Limits.ARangeIsNotJudgedByTheBlockNumbersOfARelativePage`.

**Cost.** None.
