# K40: With dense tampering on a rough path, a few findings in 100,000 are wrong or missing

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** 3 in 263,734 with `bench detect --trials 1000` (the project's figure). It was not run again, for lack of time.

**Cause.** Not traced. The gate on sureness and the audit by counts both bear on it.

**Fix.** None of its own.

**Test.** None of its own. `OneHistory.Open_K41_ADeedAmongCopiesAndOtherEventsIsToldOnce` shows several deeds at once going wrong.

**Cost.** None yet.
