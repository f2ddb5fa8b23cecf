# N3221: An acknowledgement takes over the reach of another author's, whatever its own author saw, and the other is then named nowhere if it had no note.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 73ce32a2. It is the reverse of N2822.

**How it showed.** api.md: "Give `seen_severity` and `seen_packets` so that it covers no more than you saw." keys.md: an acknowledgement names its author "in its incident". There is no fault.
Ann acknowledges about 110 altered packets, with no note. Bob, who saw 2, then runs `acknowledge ID 'Our two test packets' --seen-packets 2`. The page sends the same from a view that is old.
At 622 packets the incident is acknowledged by Bob, with that note. Neither it nor the trail names Ann (2 of 2 runs). In the control Bob does nothing, and it names her.
The command of 518afbab has no such flag, so it was not run there.

**Cause.** Only read. `add_acknowledgement` (ledger/acknowledgement.cc) gives the new one the greater of the two harms and severities, whoever wrote the last. It keeps the last only if that has a note.

**Test.** `tests/bugs/clients/acknowledgement_covers_more_than_seen.py`.

**Fix.** An acknowledgement has only its own author's reach. If another's still holds and has seen more, that stands, and the new note goes to `other_notes`. The same script is now marked as fixed.
