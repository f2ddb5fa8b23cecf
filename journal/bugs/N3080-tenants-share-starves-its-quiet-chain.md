# N3080: A flood on two of a tenant's chains leaves its quiet chain no room in a paused witness's ring, so drops there get no finding.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 74e59a0b, trying the fix of [N2920](N2920-many-chains-fill-the-ring.md).

**How it showed.** The manual says that "other chains keep their records, unless they send megabytes". A witness was paused for 2 s, while two chains carried 54 MB.
A third of that tenant had 100 small packets a second. About 500 of them read `tap_overflow`, and none of its 20 drops was told, in 2 of 2 runs. With the same flood on one chain, all 20 were told in 2 of 2.
Another tenant whose name has the same hash fared alike, in 2 of 2. One with another hash kept all.

**A regression.** 518afbab told all 20 in one run of each case.

**Cause,** by reading. Once a tenant has had its share, `has_share` refuses all its slots, even one that has added nothing. Four flooding sides reach that share before their own.
`Reader::set_tenant` knows a tenant by 15 bits of an unkeyed hash.

**Fix.** None was tried. A slot that has taken little could be exempt from its tenant's share.

**Test.** `tests/bugs/kernel/neighbours_flood_takes_quiet_chains_room.py`, also with `--alike`.

**Fix.** A tenant's busy chains stop at five sixths of the ring. The rest of its seven eighths is for those that have taken under an eighth of what it has.
The script passed once, and once with `--alike`, and is now marked as fixed. Two tenants whose names hash alike still share one allowance.
