# N8027: While one tagger of a quiet chain is dead, a dead firewall raises no blackout.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** At 10 packets/s, 15 s raised none.

**Cause.** Each stray of the dead tagger ended a blackout that was not yet long enough.

**Fix.** Another tagger's stray ends none whose function is `function_silent` up to then, since its witness saw that nothing came out. It takes edition 6.

**Test.** `ManyTaps.N8027_*`. `tests/bugs/core/dead_tagger_hides_quiet_blackout.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
