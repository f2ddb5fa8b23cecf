# N8040: A tap that was silent for 2 s while a verifier replayed a former path hid that path's whole backlog

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), on 144d76e4, first with a reload beside a `chain apply`. 0 of 2,800 drops were told (the tester's runs).

**Cause.** Once the old logs' runs were read, the path was finished as soon as the core had got no further for 2 s. That was meant for the last verdicts. But a harmed backlog needs its runs fetched, and stands still while a tap does not answer.

**Fix.** Those 2 s do not run while a question is out to a tap that the chain still waits for. One that is silent beside a sibling, or that the new path leaves out and has been given up, holds nothing back.

**Test.** `*APausedTapInAnOutage.N8040_*`, and `tests/bugs/kernel/pause_ends_old_paths_replay.py`.
Its first three forms passed without the fix: ten drops a second need too few fetches to stand still.
The script passed 20 runs of 20.
