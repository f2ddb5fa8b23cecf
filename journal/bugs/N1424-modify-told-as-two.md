# N1424: a modification just behind a function may be counted as a drop and an injection

Status: open
Class: WRONG

**Found by.** A developer (a model), in 1 of 13,000 simulated seeds: 9003001145. Both findings name the right link and connection, and list `modify`.

**Cause.** The packet entered the link under another connection's tag, so its two halves did not fit. Only `untie` gives such a tag, to a packet that its witness could not tie, as in N1401.
The taps were passive, so we think that the witness logged its exit before its entry.

**Fix.** None yet. A sighting should keep its own connection for the hop below, and carry the one that it seems to be of apart, for `Counter::add_stranger` alone.

**Test.** `Simulations.Open_N1424_CountAModificationBehindAFunctionOnce`.
