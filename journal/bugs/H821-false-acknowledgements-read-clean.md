# H821: A function with normalize can falsify a connection's acknowledgement numbers, and all reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

witness-guide.md: `normalize` may "Shift a connection's sequence numbers by a fixed offset", and "Everything else is still tampering". The function adds 5000 to all 41 acknowledgements of the server, and shifts no sequence number,
so data is acknowledged that was never sent. There is no finding and no doubt. A shift that is not taken off the answers reads clean too. Cause: in `Translations::fit`, `mirrors_opposite` only chooses between `kKnown` and `kNew`.
Fix: where the other direction's offset is known, an acknowledgement that does not mirror it is `kBreaks`, also in `fit_unchanged`.

**What we did.** Where the other direction's offset is known, an acknowledgement must lose just that, changed or not. A reset is exempt. Within 2 s of a SYN that reopened the connection, or after packets that the witness missed, it is a doubt.

**Test.** `BothWays.H821_*`. The script that first showed it passes.
