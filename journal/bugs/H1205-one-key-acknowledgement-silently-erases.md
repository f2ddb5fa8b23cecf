# H1205: One key's acknowledgement silently erases another's note.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Two keys open one incident. One saves a note. 12 s later the other presses Acknowledge.
- **Expected.** The second sees the note, or is warned
- **Seen.** The note is gone, from the trail too, and neither is told
- **Cause.** The PUT is unconditional

**What we did.** [An acknowledgement covers what its author saw, and erases no note](../acknowledgements.md). The earlier note stays under `other_notes`, and an open panel shows both within a second.

**Test.** `Acknowledgements.H1205_*`, `Currency.test_H1205_*`.
