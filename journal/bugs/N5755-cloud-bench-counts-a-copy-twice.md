# N5755: `bench cloud` notes the copy of a packet that the last link forged twice, and may then call a right verdict wrong.

Status: fixed
Class: TEST

**Found by.** `bench cloud --seed 8`, which said that nothing told of one copy. That connection had 31 extra packets, the verdicts told 31, and the bench had noted 32.

**Cause.** A copy of a harmed packet is noted as an injection, and also as a second such deed. For an injection on that link the two are the same. The spare one took a finding from a real copy.

**Rule.** It is noted once. That leaves the checker one harm fewer with which to excuse a finding.

**Test.** None, and the bench has not met the case again.
