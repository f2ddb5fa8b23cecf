# H212: Adding an instance turns that moment's congestion losses into unexplained drops.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** networks.md, Congestion, which excepts only "a tap's restart or a move to another verifier".
- **Seen:** 188 of a declared queue's 1,775 losses are ordinary drops, on which the manual says to page.
- **Cause:** a change of instances replays from the checkpoint, and `QueueLosses::take` (recover/queue_losses.cc) ignores counts from before that start.
- **Fix:** save the unused counts in the checkpoint.

**Test.** `tests/finds/networks/added_instance_unexplains_congestion.py`, which is expected to fail.
