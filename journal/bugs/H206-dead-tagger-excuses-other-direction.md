# H206: While the tagger of the way back is dead, packets injected into the way forward are never told.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** promise 4; verdicts.md excuses "any extra packet on the hop below".
- **Seen:** with `tagger[east]` dead, none of 10 packets injected into the firewall's forward arm is told. A forward modification there reads as a `drop`.
- **Cause:** `Core::State::admit` (decide/state.cc) gives a tagger's gap to every hop below point 0, whichever way that tagger faces.
- **Fix:** bar taggers from the links of a direction that they lack, as exits are.

**Test.** `tests/finds/networks/dead_tagger_excuses_other_direction.py`, which is expected to fail.
