# H1203: A double tap on Acknowledge erases the note that was just saved.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Type a note, and press Acknowledge twice, 150 ms apart
- **Expected.** The note is kept
- **Seen.** It is replaced by an empty one
- **Cause.** web/acknowledgement.js swaps in an empty form and focuses its button

**What we did.** [An acknowledgement covers what its author saw, and erases no note](../acknowledgements.md). One without a note keeps the last, and the form ignores a tap while it saves.

**Test.** `Acknowledgements.H1203_*`, and `page_check.py` in Chromium on a real cluster.
