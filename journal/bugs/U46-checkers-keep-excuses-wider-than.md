# U46: The checkers keep excuses that are wider than their proofs or the promises.

Status: open
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The checkers keep excuses that are wider than their proofs or the requirements.

**How to see it.** read

**One that is known.** The simulator's audit knows only when a tap was last blind, and excuses any earlier deed beside it whose block says `tap_blind`. So no seed could show [N3065](N3065-short-cut-writes-off-whole-backlog.md) or [N3201](N3201-reboot-passes-for-standstill.md).
To narrow it, the audit must know how far back each verifier had to read. That was not tried.

**Test.** `DroppedTwin.Open_U46_*`, for that one.
