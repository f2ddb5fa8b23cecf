# N61: with TCP checksum offload, a broken IPv4 header checksum is clean

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** The exit's TCP checksums were all unfinished, and one IPv4 checksum was wrong: exit 0.

**Cause.** One flag for the whole packet excused every checksum in it. The same hid a TTL of 0, and any harm to a packet
that entered unfinished.

**Fix.** `Vitals` keeps the TTL and each checksum of each layer apart, and `Offloads` compares them one by one with the
original's. The verifier has one health for a packet, so harm to one that was not healthy is passed on as another
digest.

**Test.** `Accounting.AnOffloadExplainsOnlyItsOwnField`.

**Cost.** None beyond N60's.
