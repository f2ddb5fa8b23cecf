# N1424: a modification just behind a function may be counted as a drop and an injection

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in 1 of 13,000 simulated seeds: 9003001145. Both findings name the right link and connection, and list `modify`.

**Cause.** The packet entered the link under another connection's tag, so its two halves did not fit. Only `untie` gives such a tag, to a packet that its witness could not tie, as in N1401.
The taps were passive, so we think that the witness logged its exit before its entry.

**Fix.** A sighting keeps its own connection too, and enters the hop below under that.

**Test.** `Firewall.N1424_*`. The pinned seeds no longer played the bug ([K106](K106-samples-pass.md)).
