# N8000: A new key after a new path after a new key hid up to 6 s of deeds

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), on 144d76e4, in random runs with changes during a verifier's outage. 17 to 37 of 74 deeds got no finding (the tester's runs).

**Cause.** A key that comes within 33 s of the last keeps the same former key, since the core still knows packets by that. But a new path has a new core, which knows them by the key of its start. The taps then gave second names that the core could not use, and every point got a gap.

**Fix.** A new path ends the former key's turn, so the next key's former one is the key that the new core began under. Group 0 and the verifier share one test of what a new path is (`base/same_path.h`). It holds for chains of edition 6.

The tester suspects the same where a core begins anew for another reason, as after a count, between two keys within 33 s. That was not shown.

**Test.** `InAnOutage.N8000_*`, and `tests/bugs/history/key_after_path_hides_deeds.py`.
The script passes too. CI runs only the simulated test.
