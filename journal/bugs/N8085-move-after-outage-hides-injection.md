# N8085: for 30 s after an outage and a move, a link's injections and changes read as drops

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), who tried [V1102](V1102-stalled-link-reads-inject.md)'s fix. No release has the bug.

**How it showed.** In the tester's runs a link was dead for 12 s at 12,000 packets/s, and the verifier was drained. Then 40 injections read as sequels of `drop`, and no incident was critical.

**Cause.** A checkpoint put any number of lost names into 32 KiB. From 130,000 that filter had every name, so each extra packet passed for a lost one that had turned up.

**Fix.** Only a good filter may make an extra packet more of a drop. A checkpoint gives each name 16 bits or more, so it takes 16,384: the oldest and the newest, since a full queue keeps the first packets of an outage or the last.
It takes as many of a crowded hop's unnamed entries. It leaves out an earlier filter that is too large, and one that has every name, as after a new key, is not believed.

**Cost.** V1102 is back for the names that are left out: [N8351](N8351-stall-amid-many-losses-and-a-move.md). We judged a hidden injection the worse, since a link can bring on its own outage.
A hop's filters may take 128 KiB of a checkpoint after several moves. By our reckoning each 16,384 names mistake about 1 in 1,500 other packets.

**Test.** `Stall.N8085_*` told 187 of 200 injections without the fix, and asks for 198.
The tester's `tests/bugs/limits/move_after_outage_hides_injection.py` now tells all 40, with a critical incident, as its control does. It was run once, so it has no mark.
