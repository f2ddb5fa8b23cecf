# K66: a stolen verifier can save a mark that is ahead of its chain's tagger, and the next verifier then gives that chain no verdicts until its key changes or its tagger restarts

Status: open

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** By reading the code, and now in a simulated chain: with `next_block` set far ahead, an honest owner takes every block for
one that has a verdict.

**Cause.** Only verifiers read a mark, and the next owner believes it. A mark or checkpoint that claimed a later format, or a mark that
closed the list, stopped the chain for good, even after the thief was expelled.

**Fix.** Those two are mended. What a later release saved is now treated like what is malformed: the owner goes on from the present, and
leaves an `unverifiable` record. A mark that closes the list counts only if the chain has been removed. The sizes of both are limited.

A well-formed false mark is left. It ends with the tagger's log, and expelling the thief rotates the key, which begins a new log. I tried to
design a check: no earlier owner can have judged a round that closed after this one's claim. But a tagger whose clock stood still makes old
rounds look new, and the check would then give honest blocks a second verdict. A safe one needs no clock: the rounds that arrive after the
verifier has once read to the end of the tagger's log. That needs a new signal from the feeds to the judge, and I did not build it.

**Test.** `FalseState.*` in `tests/verify/verdicts/keeping_up_test.cc`, of which
`Open_K66_AMarkThatIsAheadOfTheTaggerDoesNotSilenceTheChain` is expected to fail. They replace `NewerState.IsLeftAsItIs`, which asserted
that the chain waits.

**Cost.** In a later upgrade that changes these formats, a chain that moves from a new verifier to an old one loses a few seconds of
coverage. Before, it waited and lost none.
