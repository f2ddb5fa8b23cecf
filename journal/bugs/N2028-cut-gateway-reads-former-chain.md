# N2028: A gateway that is cut off from group 0 answers for a reused name with the removed chain, as current, and signs an empty export as whole

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: "a name alone means the newest chain that has had it", and "Every gateway gives the same answers". Promise 6: stale data
is never shown as current. `web` was removed. One gateway then lost group 0 but not the verdict group, `web` was added again, and one of its packets was
altered. Through that gateway, `observe web --since 1m --verdict tampered` said `no verdicts match` and `current`, with no word of a removal. An export of the
deed's period had 0 verdicts and no note. By the code it lasts as long as the cut. 3 of 3 runs; the control passed.

**Cause.** `TenantApi::find_chain` resolves a bare name to a removed chain without `absence_known()`, and `LedgerAccess::complete_at` calls a retired
chain current.

**Fix.** `LedgerAccess::complete_at` calls a retired chain complete only up to when the directory was last current. Lists, streams, exports and reports all take
their age from there. See [whole-reads.md](../whole-reads.md).

**Cost.** While the controller is out of reach, a removed chain reads `behind`, also by its id.

**Test.** `Lagging.N2028_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
