# N32: a firewall that altered one packet and blocked its neighbour kept the altered one's block clean

Status: fixed

**Found by.** A developer (a model), with the seeded test of permissions.

**How it showed.** In 8 of 1,600 stories the harmed block was clean, with one more policy drop.

**Cause.** The altered form was paired with the first missing packet of its connection, and the others were policy drops. After a witness's restart
the altered form was excused, and the packet was a policy drop too.

**Fix.** Any packet that may be the altered one is of unknown contents, and the finding's range holds its block. So is one whose altered form would be
excused.

**Test.** `AlteredOrBlocked.NeitherBlockIsCleanIfEitherPacketMayBeTheAlteredOne`, and `SeededPermissions`.

**Cost.** A policy drop beside a forgery on its connection is `no_evidence`.
