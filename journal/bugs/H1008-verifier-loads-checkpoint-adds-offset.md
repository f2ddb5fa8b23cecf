# H1008: A verifier that loads a checkpoint adds an offset to a null pointer, so the lies fuzzer dies on its own seed.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

Target `lies`, its own seed `bytes.fromhex("04090403000400010414090a00040100")`: src/decide/log.cc:32, "applying non-zero offset 96 to null pointer". So that target fuzzes nothing.
`Log::transfer` calls `untaken()` after it has read `taken_` and before it has sized `sightings_`. The result is thrown away, so it looks harmless today. Probably one of U28's three.
Fix, tried: `size_t ahead = archive.reading() ? 0 : untaken(sifted_until_).size();`

**What we did.** This is [N1971](N1971-offset-from-null-in-loading-a-log.md), which made that change.

**Test.** `LyingTapSeeds.NeverStopTheVerifier` has that seed; only clang's sanitizer sees the fault.
