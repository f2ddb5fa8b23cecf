# F50: a function could spoil the checksum of a packet with a low TTL unseen, or have another blamed

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `verdicts/function_spoils_checksum`: with a TTL of 8 nothing was told. If an earlier function had lowered the
TTL, that one was accused.

**Cause.** One value, `dead`, stood for both a spent TTL and a wrong checksum, and going from weak to dead had to be allowed for
routers. A guess also passed the later health upstream unchecked.

**Fix.** A wrong checksum is a fourth health, `spoilt`, which no hop may cause. It fitted the two bits that health already had. A
witness's sum binds the health to the packet. We first meant to put the checksums' states in the envelope, but a flood's records
keep only a fold of that.

**Test.** `Envelopes.AFunctionCannotSpoilAChecksumWhateverTheTtl`, `AChecksumIsNotBlamedOnTheFunctionThatLoweredTheTtl`, and
`AFunctionMayMendOneOfTwoCopies` against overreach. The script now names the right function 15 of 15 times on both chains.

**Cost.** A run in which a function moves a packet from one health to another is read in full. A witness no longer sends its count
and sum of unhealthy packets.
