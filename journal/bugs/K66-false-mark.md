# K66: a stolen verifier can save a false mark or checkpoint, and the next verifier then gives that chain no verdicts or no findings

Status: fixed

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** With `next_block` set far ahead, an honest owner took every block for one that has a verdict. A checkpoint that called later
runs told, or the taps blind for hours, hid injections in the same way.

**Cause.** Only verifiers read a mark, and the next owner believed it. A mark or checkpoint that claimed a later format, or a mark that
closed the list, stopped the chain for good, even after the thief was expelled.

**Fix.** What a later release saved is treated like what is malformed: the owner goes on from the present, and leaves an `unverifiable` record. A mark
that closes the list counts only if the chain has been removed. So is a state treated that lies ahead of the logs. It was saved before the claim, so
once each log has been read to its end, it can tell of no block or run beyond that (`SavedCheck`).

A check by the clock was rejected: a tagger whose clock stood still makes old rounds look new, and honest blocks would get a second verdict. The first
version of this one took an idle chain's honest checkpoint for false, since the records of unwatched times count as strays of the tagger's run 0.

A thief can still pass over the blocks up to the handover, as it can forge their verdicts. A removed chain's state is not checked.

**Test.** `FalseState.*` in `tests/verify/verdicts/keeping_up_test.cc`. They replace `NewerState.IsLeftAsItIs`, which asserted that the chain waits.

**Cost.** In a later upgrade that changes these formats, a chain that moves from a new verifier to an old one loses a few seconds of
coverage. Before, it waited and lost none.
