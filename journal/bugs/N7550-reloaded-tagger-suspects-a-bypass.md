# N7550: After a reload, a tagger in tcx can take some of its `rx` points for bypassed, so their chains read `tap_blind` for about 4 s.

Status: fixed
Class: CLEAN

**Found by.** An outside tester (a model), in [the last check of the promises](../promise-check-of-0.7.0.md), on 316a6b6e.

**How it showed.** `tests/live_check --attach plain --seed 102 --seconds 70 --faults rolling_upgrade flood_tap control`. A tagger with ten VXLAN devices as `rx` points went on with all its logs.
Half a second later it logged "frames get past its program" for three of them. One of those had carried no frame at all. Each chain got a blind stray of 0.5 to 0.6 s, and blocks of unknown contents for over 3 s more.
Nothing else had touched that tagger. No deed went unnamed. The manual says that a reload misses no packet.

**Cause.** The successor attaches its `hold_received` to tcx after the handover, while the predecessor's is being removed. If both fall between two samples of the audit, the revision has risen by two while each list lacks one program.
`Tcx::List::hides_changes_since` then allows that a stranger came and went, and a link without exact counters cannot refute that.

The test plays that order on a real kernel, and the two lists and revisions are as said.

**Fix.** A tagger announces its second program to the other taps, as it does its first. That one is only ever attached, so its coming explains one change by itself, and cannot stand for another's going. The bound on strangers stays exact.
The plan was to replace it in one step. But 0.7.0 does not pass that descriptor on, so the one upgrade that everybody makes would have kept the bug.

**Cost.** One `connect` for each program that is new in a list.

**Test.** `HandoverTest.N7550_*`. The tester's run showed it by chance, and was not repeated.
