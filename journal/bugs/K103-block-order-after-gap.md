# K103: after a gap's record the checker let a flow skip any number of blocks, and go without a name

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** `BlockOrder` takes any leap once, from a flow that may have lived in the gap.

**Judgement.** No reader can know how many blocks a gap took, so the leap must stay. It hides nothing on a chain whose packets the lab knows: one
outside the record's times with no verdict is `block_skipped`, which a test now plants. Only the probes of `faults` have no such check. The allowance
for nameless flows, which hid F94, is gone.

**Test.** `CheckerTest.LetsFlowsGoOnAfterTheRecordOfAGapButSkipNothingMore`, `BlockOrder.LetsOnlyAFlowThatMayHaveLivedInAGapSkipNumbers`.
