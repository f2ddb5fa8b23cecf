# N1370: Without `--entry`, `verify` tells of no drop or change on the first link. The block is unknown.

Status: limit

Class: WRONG

**Found by.** A developer (a model), with `random_holds.py`, while building [the design for capture files](../captures-by-counts.md). No release has it.

**How it showed.** 10 of 93 honest links were accused.

**Cause.** Without an entry, the tagger's packets are guessed from the first capture by each run's count. The aligner put a late packet in the run after the pause, and the guess in the one before.

**Fix.** No capture shows what entered that link, so no drop or change is told of it. The block is unknown.

**Test.** `tests/bugs/captures/random_holds.py --seeds 1 100`.

**Cost.** A run's last packet that is held too long was a drop, in 9 of 107 such links. It is now unknown like the other 98.

**What is left is a limit.** This entry was "without `--entry`, a first link that reorders before a pause was accused of drops", which is fixed. The title now has what remains. [The manual](../../docs/reference/captures.md#clocks) states it. An injection is still told there, and wrongly in [N2220](N2220-reordering-link-accused-without-entry.md).
A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
