# K40: With dense tampering on a rough path, a few findings in 100,000 are wrong or missing

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** 3 in 263,734 with `bench detect --trials 1000` (the project's figure). It was not run again, for lack of time.

**Cause.** Not traced. It needs no copies. With a fifth of the packets tampered with, on a path that reorders and stalls, the audit objected 52 and 9
times in two runs of 20 s, and mostly to missing findings. It found no false clean. One denser run without stalls had no objection.

**At first.** No fix of its own.

**Fix.** A slow detour's packet was told as an injection or as another's altered form, with no `reroute` listed. See [naming-deeds.md](../naming-deeds.md).

**Test.** `DenseTampering.K40_OnARoughPathIsToldAsItWasDone`.
