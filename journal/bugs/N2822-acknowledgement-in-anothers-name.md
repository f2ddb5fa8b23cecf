# N2822: An acknowledgement with no note widens another author's, in that author's name, and its own author is recorded nowhere.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** keys.md says that an acknowledgement names its author "in its incident". api.md says that it "holds until the incident grows more severe, or its harm grows tenfold". There is no fault.
Ann's key acknowledges 2 altered packets, with the note "Our own two test packets". At 18, Bob's key runs `acknowledge ID` with no note, which exits 0.
At 150 packets, 75 times what Ann saw, the incident and the signed report say that Ann has acknowledged it, with her time and note. Neither names Bob (2 of 2 runs). In the control Bob gives a note, and both name him.

**Cause.** Only read. With `only_confirms`, `add_acknowledgement` (ledger/acknowledgement.cc) keeps the last author, time and note, and raises its `harm` and `severity`. An empty note takes that path whoever sends it. It came with the fix of H1203.

**The earlier test.** `tests/bugs/clients/acknowledgement_in_anothers_name.py`.

**Fix.** Only its own author confirms an acknowledgement. Another's takes its place, and the earlier note moves to `other_notes`.

**Test.** The same script, now marked as fixed.
