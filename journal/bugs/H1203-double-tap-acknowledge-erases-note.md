# H1203: A double tap on Acknowledge erases the note that was just saved.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Type a note, and press Acknowledge twice, 150 ms apart
- **Expected.** The note is kept
- **Seen.** It is replaced by an empty one
- **Cause.** web/acknowledgement.js swaps in an empty form and focuses its button

**Test.** None yet.
