# N2321: If its traffic has a VLAN tag, a function that sends four runts a second can still drop any number of packets with no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, trying the first fixes of H401 and H402. The figures of how it showed are its own.

**How it showed.** With a VLAN tag in each honest frame, none of 400 drops was told.

**Cause.** The link counts a tag that is in a frame's bytes, and Linux takes it out before the hook. So honest frames made the runts seem long. The headers that GRO takes off would do the same.

**Fix.** The program counts the most that can have been taken off, and the test for runts allows for it.

**Cost.** With nothing ahead of the tap, a real bypass at `rx` that is smaller than that allowance excuses nothing. Its time is still not clean.

**Test.** `AuditTest.H402_N2321_*`.

**Ran.** The tester's script: all 400 were told, twice.
