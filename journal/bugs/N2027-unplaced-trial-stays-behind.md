# N2027: A staged chain that goes live before it has had a verifier leaves the operator's `chains` saying `BEHIND`, and its own reads at 503

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: a removed chain is not behind once every block has its verdict. The verifier was down from before the chain was staged until it was
live. 30 s after the cluster was healthy again, `chains` said `BEHIND`, and a read of the trial was a 503, "has no verifier yet". By the code that does not end.
3 of 3 runs; the control passed.

**Cause.** As [N2026](N2026-going-live-loses-last-blocks.md), `end_trial` retires it at once. It then never gets a group, and `read_overview` and
`placed_chain` take a chain without one to be waiting for it.

**Fix.** A chain that ended before it had a group has an empty list, which is what any group gives for it. `LedgerAccess::group_of` sends its reads to the
first.

**Cost.** None.

**Test.** `Lagging.N2027_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
