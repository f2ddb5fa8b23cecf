# N2632: A search on the page whose answer was held on its way says "None", as of a time at which a tampered block had been saved.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** The brief: "Stale data is never shown as current"; api.md: "The other lists say when they were read." A proxy holds the answer for the pool's doubtful blocks for 4.4 s, and a pooled packet is altered meanwhile.
Under "Current", Chromium then showed "None in the last hour, as of" a time 2.5 to 3 s after that block was saved. That list is not read again. 5 of 5 runs; the control passed.

**Cause.** Only read. `verdictList` (web/verdict_list.js) dates an answer when it arrives, and takes `freshness.behind` as it stands.

**What closed it.** A list is dated by when it was asked for, less the answer's age.

**Test.** `test_n2632_*` in `tests/cli/page_details_check.py`. We saw it fail without the fix. The tester's script passes.
