# N1009: a change to a quicker path accuses untouched packets

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was inserted in place of a link that took 1 s, and 45 packets read `inject at f2>exit`. When a slow function gave way to a quick one at a new address, 37 read `inject at f1`.

**Cause.** No tap left, so no old path opened. The old way's last packets had been overtaken by more than 400 ms, so they were taken to be younger than the change. But that limit holds only within one way.

**Fix.** A developer (a model) had `Proof::misdirected_by` ignore overtaking and allow a hop's whole 3 s. It now covers an inline tagger's change of next hop too.

**Test.** `tests/bugs/verdicts/quicker_new_path_accuses.py`, also with `--address`.

**Cost.** On hops that have changed since the chain was added, an injection reads `tap_blind` for 3 s, not about 0.4 s, after an inline tap above one of them begins a log: at a new version or a restart. No flood starts that time.
