# N274: `observe --follow` kept an alteration to itself for 10 s, and said `current`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** In a run of blocks with drops, a `modify` was printed 9.6 s after its packet, and never if the command ended
first.

**Cause.** The printer showed a run's first block at once, and its sum every 10 s.

**Fix.** A follower prints every block as it comes, and the run's sum when it is over. Printing only new kinds at once was
rejected: a new place or connection is news too, and promise 6 is of every verdict. The tester's script now sees the line after
1.4 s.

The lines of `incidents --follow` had the same fault, for up to 30 s. An incident is now printed again at once when it gains a
place or an alternative, or its contents become unknown. Only its counts wait.

**Test.** `VerdictPrinter.LiveShowsEveryBlockAtOnceAndTheRangeWhenItIsOver`, `test_a_new_place_in_an_incident_is_shown_at_once`.
The first replaces a test that required a run's second block to be held back.

**Cost.** A follower of a lossy flow prints a line for each block.
