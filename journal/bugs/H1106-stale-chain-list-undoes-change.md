# H1106: A gateway that has just been cut off lists a chain's old settings with no warning, and applying that list brings back a withdrawn permission.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** 2 s after `may_drop` was withdrawn, a gateway that had just been cut off listed it. Applying that list gave it back.

**Cause.** Listings came from the gateway's copy, which could be 5 s old.

**Fix.** A listing first asks group 0's leader for its revision, by a confirmed read, and waits for the copy to have it. Otherwise it is a 503.

**Cost.** A round trip for each list, and no lists while group 0 is down.

**Test.** `TwoGateways.H1106_H711_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
