# U47: Several fixes have no test in CI: N1201's second half, N1684's trailers, N892's script, a NAT's sequence offsets across a new permission, and simulated restores in place.

Status: open
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Several fixes have no test in CI: N1201's second half, N1684's trailers, N892's script, a NAT's sequence offsets across a new permission, and simulated restores in place.

**How to see it.** no test

**Test.** None can be expected to fail: the tests that are missing would pass.
