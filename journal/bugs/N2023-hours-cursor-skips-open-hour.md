# N2023: The cursor of `/hours` passes the open hour, so a reader that polls with it never sees the rest of that hour

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: "You have read all those verdicts once an answer's `more` is false". After a first read, a packet was altered. The read with the
first one's cursor gave no hour, with `more` and `behind` false. The manual does not say that this cursor serves only for paging, as those of verdicts, flows
and incidents also serve for polling. 3 of 3 runs, one of them on 27175e74; the control passed.

**Cause.** `TenantApi::list_hours` gives the last hour's number plus one, even if that hour still grows.

**Fix.** The last page's cursor stays before its last hour, so the next read gives that hour again. A leader's clock that goes back is
[N2200](N2200-hours-cursor-misses-a-step-back.md).

**Cost.** A reader that polls must replace an hour that it has, and not add to it.

**Test.** `Hours.N2023_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
