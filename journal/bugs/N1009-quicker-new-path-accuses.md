# N1009: a change to a quicker path accuses untouched packets

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was inserted in place of a link that took 1 s, and 45 packets read `inject at f2>exit`. When a slow function gave way to a quick one at a new address, 37 read `inject at f1`.

**Cause.** No tap left, so no old path opened. The old way's last packets had been overtaken by more than 400 ms, so they were taken to be younger than the change. But that limit holds only within one way.

**What was tried.** None. A developer (a model) had `Proof::misdirected_by` ignore overtaking, allow a hop's whole 3 s, and cover an inline tagger's change of next hop. That mended both cases, but a mere new key then hid 3 s of forgeries ([N1111](N1111-new-key-excuses-forgeries.md)). That is worse, so it was undone.

A second tester (a model) showed that the attempt was also incomplete. The replaced link took 2.8 s and the verifiers restarted 2.7 or 3.4 s after the change: 70 to 127 untouched packets still read `inject at f2>exit`.
By its reading of the code, `ReplayPoint::checkpoint` does not save when a tap had other settings. A fix would need that, and must apply only to a version that changes the hop.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py --quicker`.
