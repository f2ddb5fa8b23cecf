# H220: On a chain under a minute old, adding an instance lets the old firewall's injections go without a finding for 12 s.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** "These changes leave no gap"; verdicts.md's three causes of `late_or_injected`.
- **Seen:** on a chain that is 43 s old, a firewall with `may_drop` forges packets, which are told. For 12 s after an instance is added they read `late_or_injected`. Taking one away did the same, and so did a plain `node drain` (one run each).
- **Cause:** not traced. All three resume from a checkpoint. A drain did it at ages of 37 s and 43 s, and not at 60 s or 80 s, so it seems bound to young chains.
- **Fix:** find why a resumed core forgets; the chain's first gap is the likely source.

**Test.** `tests/finds/networks/change_excuses_injections.py`, which is expected to fail.
