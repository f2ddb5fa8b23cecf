# N3300: A busy chain that only just fits its share of `memory_mib` skips again and again after one burst, so its drops go untold.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), on the real programs of 73ce32a2.

**How it showed.** With `memory_mib = 512`, a chain of 300,000 packets/s and three functions was clean until a burst of a second. It then skipped 32 times in 40 s, to the end of the run, and none of 15 drops was told.
That time has `tap_blind` records, and the reader is behind. With 700 it skipped too. With a budget of 2 GiB it skipped once, in five runs.

**Cause.** A skip is a gap. In its shadow each hop recalls up to 400,000 packets, and the first half second is not sifted. At 200,000 packets/s the simulator's chain then holds 244 MB, and otherwise under 60.
If that is over the tenant's share, it skips, which makes the next shadow.

**Tried.** [N3301](N3301-core-keeps-room-of-decided-packets.md)'s fix, with no point more than 65,536 packets ahead in the core, left 10 skips in 30 s. That limit could make a chain with distant taps late, so it was not kept.
Not tried: a core that is short of memory could put what it recalls into its filters, as it does past its caps.

**Fix.** A chain that does not fit its share is [counted](../coarse-counting.md), which takes a few MB and has no shadow. Each relapse doubles the spell, and its drops are told throughout.
`BusyChain.N3300_HasItsDropsToldThoughItNeverFitsItsShare` was not run on the old code, which skips all that time. What a count could not prove at first is [N4150](N4150-count-misses-some-drops.md). One that only just fits may stay counted: [N4151](N4151-tight-chain-stays-counted.md).
