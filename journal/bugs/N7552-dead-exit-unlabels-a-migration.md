# N7552: If a server's taps die while a guest migrates to it, the migration's copies can be a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), in [the last check of the promises](../promise-check-of-0.7.0.md), on 4ae7d542.

**How it showed.** In one run of `tests/live_check/guests.py --seed 12 --seconds 60`. From 40.99 s the switch delivered a guest's packets to both servers, `a` and `b`. At 41.13 s all of ChainWitness on `b` was killed.
The 12 copies up to 41.085 s were told as sequels of kind `inject` at `fw>exit[a]`, with no `switched` label.

**Cause.** The saved core had the extra packets, but not their labels. The next owner made those again from both exits' logs, and one log had died with its tap. A simulated run with both deaths shows just that. We have no record of which verifier owned the chain in the first run.

**Fix.** A label is now saved with its packet. That leaves the pairs that straddle the checkpoint. If an exit's log cannot be read again, any extra packet at the exit has the label for 0.6 s after the saved core's present. See [the rule](../migrations-copies.md).

**Cost.** A forgery at the exit in those 0.6 s is told as `minor`. It takes the loss of a verifier and of an exit's log together.

**A wrong guess.** At first only the *other* exits' packets got that label. But a saved core also holds arrivals that it has taken in and not yet counted, so 1 to 3 of the dead exit's own were bare.

**Test.** `Migration.N7552_*`.
