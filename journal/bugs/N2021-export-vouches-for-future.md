# N2021: A gateway whose clock is fast signs an export with no `until` as whole up to a time that has yet to come

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** export.md: "Every block that began before `complete_until` has its verdict in the file", and the requirements hold that when clocks step. With one
gateway 30 s fast, `export --since DATE` checked with exit 0 and 0 tampered, for a period that ended 27 s after it was made. A packet was altered 23 s before
that end. 3 of 3 runs, one of them on 27175e74; the control passed.

**Cause.** `Export::whole_until` takes the earlier of the gateway's and the ledger's dates only if `until` is a date. H719 proposes that function as
the model for its fix, which would leave this.

**Fix.** `complete_until` is always by the earlier of the gateway's and the leader's wall clocks. An `until` that is a duration had the same fault, so a
duration is now signed as the dates that it holds on both clocks.

**Cost.** If the two clocks differ by more than a period is long, its export may be `INCOMPLETE`.

**Test.** `Exports.N2021_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
