# N8021: A blackout names a firewall that passes everything, and not the dead function.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** f1 blocked a scan, or was dead for 3 s. Then f2 was dead, and the one blackout named f1.

**Cause.** A blackout kept the first function that was silent.

**Fix.** When another function is silent on later packets, that blackout ends and the other's begins. One that is still too short goes on, since two dead functions may take turns. It takes edition 6.

**Test.** `ManyTaps.N8021_*`. `tests/bugs/core/blackout_names_a_function_that_passes.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
