# N2027: A staged chain that goes live before it has had a verifier leaves the operator's `chains` saying `BEHIND`, and its own reads at 503

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** api.md: a removed chain is not behind once every block has its verdict. The verifier was down from before the chain was staged until it was
live. 30 s after the cluster was healthy again, `chains` said `BEHIND`, and a read of the trial was a 503, "has no verifier yet". By the code that does not end.
3 of 3 runs; the control passed.

**Cause.** Only read. As [N2026](N2026-going-live-loses-last-blocks.md), `end_trial` retires it at once. It then never gets a group, and `read_overview` and
`placed_chain` take a chain without one to be waiting for it.

**Test.** `tests/finds/clients/unplaced_trial_stays_behind.py`, which is expected to fail.
