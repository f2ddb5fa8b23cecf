# H816: In capture files, the ARP of a function that has link_talk or may send reads as the last link's injection.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

A bridge's own ARP is 3 inject on the last link, with `link_talk` and with `--may-send` alike. Cause C. Fix: log chatter at the first capture that has it, if it reaches the exit.

**Test.** `tests/finds/field/allowed_link_talk_accused.py`, which is expected to fail.
