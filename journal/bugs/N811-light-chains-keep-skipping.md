# N811: Honest light chains keep skipping to the present once they together pass their tenant's share of memory

Status: fixed

**Found by.** A tester (a model), who tried the fix for [K59](K59-memory-past-its-limit.md) on the real programs. No release had it.

**How it showed.** With `memory_mib = 8`, a tenant had eight chains of 150 packets/s, four of them behind a link of 0.8 s. Those four had verdicts for about 250 of their 1,800 packets,
and the rest was `tap_blind`. Before that fix they lost none, even with 2 MiB.

**Cause.** That fix counted every chain toward the limit. Most of what an honest light chain holds is its packets in flight, so it is back within a second of a skip, and the chain skips again.
The small limit only makes it quick to show: by proportion, a few thousand such chains would pass one tenant's share of 4 GiB.

**Fix.** That part is undone, and only heavy chains count. A smaller allowance for each chain would only move the delay and rate at which it starts. Counting a light chain only after
a finding would let one dropped packet cost it its coverage.

**Test.** `LightChains.KeepTheirVerdictsBehindASlowLink`. `LightChains.CountTowardTheLimitTogether` is now expected to fail, under K59.

**Cost.** K59's first cause is back: each light chain can hold up to 4 MiB beyond `memory_mib`, as in the last release.
