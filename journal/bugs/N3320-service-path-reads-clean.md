# N3320: In capture files, a link that sends all packets along another service path reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), as a lead. A developer (a model) showed it in a test that runs `tag` and `verify`.

**Cause.** A Network Service Header counted among the link's headers, whose habits need no declaring.

**Fix.** Its path, index and context count as labels, and so need `--link-changes tags`. Its TTL does not.

**Cost.** So does a header that only one end of a link has. If its context differs for each packet, those blocks are unknown even then.

**Test.** `Around.N3320_*` fails without the fix.
