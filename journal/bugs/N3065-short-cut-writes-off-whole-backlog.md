# N3065: If an instance's witness is cut off while a chain with a backlog changes verifiers, drops from long before the cut get no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Promise 4 lets a tap's trouble excuse only its own time. The tagger was cut off from 2 to 20 s. One of two witnesses was cut off from 18 to 27 s, and the verifier was killed at 19 s.
That instance had dropped 20 packets from 4 to 9 s. None got a finding, and they read `tap_blind`, though no tap restarted (2 runs). Without the witness's cut all were told (1 run). 518afbab has it too (1 run).
In a random run the excuse began 28 s before the witness's trouble.

**Cause.** Not traced. It seems that the new verifier goes on without the silent instance from its checkpoint, and so gives up the whole backlog of that log.

**Test.** `tests/finds/history/short_cut_writes_off_whole_backlog.py`, which is expected to fail.
