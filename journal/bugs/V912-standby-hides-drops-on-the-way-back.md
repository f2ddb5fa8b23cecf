# V912: While a standby is listed, drops on the way back to its stage go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 144d76e4, in 3 of 3 runs. These are not our own runs.

**Cause and fix.** It is [N4664](N4664-joiner-excuses-its-link.md), in the other direction.

**Test.** `AnInstanceThatJoins.N4664_HidesNoDropOnTheLinkToItsStage` drops packets in both directions. `tests/bugs/field/standby_hides_drops_on_the_way_back.py` is the tester's script, and told 350 of 350 drops. It has no mark, since it has not had 20 runs under load.
