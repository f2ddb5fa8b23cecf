# F52: a link could set UDP checksums to 0, and the blocks were clean

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `verdicts/link_removes_checksum`: all 600 packets were changed, and read clean.

**Cause.** The digest leaves the checksum out, and the envelope looked at it only for a packet that was already dead. IPv4 takes 0
for no checksum, so the packet stayed healthy.

**Fix.** One clear bit of the envelope says that UDP has no checksum. Inside the keyed hash it would have given a run of mixed
senders two headers, and so sent every such run across a router to be read in full.

**Test.** `Envelopes.ALinkCannotTakeAChecksumAway`. The script now has 600 of 600 told.

**Cost.** The header has one keyed bit fewer. A function may still add or remove a checksum, and its runs are then read in full.
