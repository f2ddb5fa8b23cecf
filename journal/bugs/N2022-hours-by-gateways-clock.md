# N2022: With a wrong wall clock on a gateway or the ledger's leader, `hours --since 1h` hides the last hour's tampering and says `current`

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: "a wrong wall clock hides nothing from `since=5m`", and "Every gateway gives the same answers". With one gateway two hours fast, the
command said `no hours match` and `current`, while that gateway's verdicts since 1h had the altered packet. 3 of 3 runs, one of them on 27175e74; the control
passed. With the ledger nodes two hours slow it showed in 1 of 1, on 27175e74.

**Cause.** `TenantApi::list_hours` turns a duration into a date by the gateway's clock, and holds that against hours which the leader's wall clock
numbered. It does not use the ledger's calendar.

**Fix.** The ledger places the period. `Period::dates` gives every date that its calendar had during a duration, and the hours of those dates are read. So the
request is now a `VerdictQuery`, which has a period.

**Cost.** If a leader's clock stepped within a duration, the answer also has the hours in between.

**Test.** `Hours.N2022_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
