# N2645: `node drain` calls a verifier safe to stop when its heir has died without taking its chains.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** operations.md: a verifier is "Safe once their new verifiers have them". failures.md, for a verifier that fails midway: "Repeat `node drain` until it says that it is safe."
The only spare hung as the drain began. The chain was given to it, and the drain exited 0. The chain then had no verifier, though the drained one still ran.
It showed in 6 of 6 runs, and in 1 of 1 each with a spare that was killed, or that a firewall kept from the taps. With a spare that had hung for 4 s, the drain said "NOT safe".

**Cause.** Only read. `drain_verifier` in `src/control/drain.cc` waits only for heirs that are steady, so one that falls silent counts as having confirmed. Nor does it ask whether an heir has claimed the chains.

**What closed it.** Every verifier that has chains must have confirmed them, silent or not. An heir that hears of its chains but cannot reach their taps still counts as having them.

**Test.** `Drain.N2645_*`. We saw it fail without the fix. The first of the script's three rounds passes, and failed before. Its later rounds drain a verifier that no longer has the chain.
