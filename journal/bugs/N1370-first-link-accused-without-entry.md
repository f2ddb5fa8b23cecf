# N1370: without `--entry`, a first link that reorders before a pause was accused of drops

Status: fixed

Class: WRONG

**Found by.** A developer (a model), with `random_holds.py`, while building [the design for capture files](../captures-by-counts.md). No release has it.

**How it showed.** 10 of 93 honest links were accused.

**Cause.** Without an entry, the tagger's packets are guessed from the first capture by each run's count. The aligner put a late packet in the run after the pause, and the guess in the one before.

**Fix.** No capture shows what entered that link, so no drop or change is told of it. The block is unknown.

**Test.** `tests/bugs/captures/random_holds.py --seeds 1 100`.

**Cost.** A run's last packet that is held too long was a drop, in 9 of 107 such links. It is now unknown like the other 98.
