# N60: a tunnel's packet killed by a broken outer checksum is clean

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** One flipped bit in one outer IPv4 checksum among 3,000 VXLAN datagrams gave exit 0.

**Cause.** A tunnel layer was excused if any of its checksums looked unfinished, with no habit. A UDP checksum of 0,
usual for VXLAN, looks so.

**Fix.** `Vitals` keeps the TTL and each checksum of each layer apart, and `Offloads` compares them one by one with the
original's. GRE's checksum is now checked too.

**Test.** `Accounting.ATunnelsChecksumsCount`.

**Cost.** Each layer's checksum is summed once more.
