# K40: With dense tampering on a rough path, a few findings in 100,000 are wrong or missing

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** 3 in 263,734 with `bench detect --trials 1000` (the project's figure). It was not run again, for lack of time.

**Cause.** Not traced. It needs no copies. With a fifth of the packets tampered with, on a path that reorders and stalls, the audit objected 52 and 9
times in two runs of 20 s, and mostly to missing findings. It found no false clean. One denser run without stalls had no objection.

**Fix.** None of its own.

**Test.** `DenseTampering.Open_K40_OnARoughPathIsToldAsItWasDone`.

**Cost.** None yet.
