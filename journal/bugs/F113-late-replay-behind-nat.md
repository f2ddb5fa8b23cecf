# F113: A late replay behind a NAT is named by its translated connection

Status: open

**Found by.** A tester (a model).

**How it showed.** The connection had sent nothing in the 0.4 s before the replay.

**Cause.** The verifier undoes a translation by the ties of that time, and keeps none for longer than 3 s.

**Fix.** Not tried, for lack of time. It needs a table of translations for each NAT, and in the checkpoint too, or a replay would name the
packet otherwise.

**Test.** `BehindANat.Open_F113_ALateReplayIsNamedAsItWasSent`.

**Cost.** None yet.
