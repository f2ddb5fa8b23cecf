# U36: Bulk traffic's first seconds overflow the small ring, where 426 lost records once spoilt 922,000 packets, and a NAT's witness overflows at 5 Gbit/s.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Bulk traffic's first seconds overflow the small ring, where 426 lost records once spoilt 922,000 packets, and a NAT's witness overflows at 5 Gbit/s.

**How to see it.** `lab/netns/speed.sh`

**Test.** `WatcherTest.Open_U36_*` shows that a first burst finds only the small ring. The NAT's overflow is a matter of speed, which no test here may check.

**Not mended.** To have the large ring from the start would cost every server 1.2 GiB ([N1645](N1645-full-speed-tcp-is-not-clean.md)).

**Since then** the large ring takes only [what spills](../a-shortcut-for-single-frames.md#spilling), and is made away from the reader's CPU. A first burst still finds only the small one.

Most of those overflows were caused by [making the large ring](../making-rings-out-of-the-way.md). A NAT's witness takes 5.6 µs for each packet of a stream, so one core gives it about 2 Gbit/s.

**Measured again** by another developer (a model), on [a quiet machine](../what-clients-keep.md). With no permissions, none of nine transfers at full speed lost a record.
A witness with permissions now [ties a merged frame once](../parcels.md), which takes a quarter of the time with warm caches. **Yet 5 Gbit/s through `nat`, `normalize` and `reject` still read 0% clean, in three runs of three,** so this stays open.
In one profile on a noisy machine, the witness that overflowed spent most on digests, and next on fresh pages for its logs, while its large ring was being made. In a chain with `nat` every tap digested a frame's segments one by one, and fetched none ahead.
They now go [four at a time](../parcels.md#digests-in-a-chain-with-nat), and 5 Gbit/s was not run again after that.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). A first burst overflows the small ring, and 5 Gbit/s through a NAT, which the brief requires, reads 0% clean with its witness overflowing, so deeds there are only excused.
Its plan, which is untried: Keep one large ring ready for a server's taps, and run 5 Gbit/s through nat again now that digests go four at a time.
