# N593: what passes in a new chain's first seconds, before its kernel tagger attaches, gets no record

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** The taps were paused for 4 s while a chain was added. 1,039 packets passed and 11 were dropped, with no verdict or record.

**Cause.** [N482](N482-added-chain-unwatched-untold.md) allows a tagger 5 s. Since [N592](N592-late-start-wrong-clock.md) those count only while a verifier has the chain, so by the code a longer absence is missed too if
the verifiers are down meanwhile. After a minute the age is not saved, so the record for a tagger whose clock is behind may begin late by as much.

**Fix.** None was tried, for lack of time. A limit of 0 would give every new chain a record and an incident, since each has such a moment. The tagger could say that it was stalled
just before it attached, or a chain could count as added only once its tagger has answered.

A developer (a model) weighed these, and built none. A lower limit would raise incidents for honest changes: a healthy tagger needed over a second for 510 new chains
([N612](N612-new-brakes-stall-tagger.md)). A tagger's word about a stall would miss one that was cut off. The whole fix is for `chain apply` to wait until a kernel tagger has attached, as it does for a tap that joins a chain.

Another developer (a model) traced that wait through the code, and had no time to build and test it. A tap's confirmation would serve: its report asks the data thread, and so comes after
the try to attach. But a new chain has no step that awaits a tap, so its record needs a new replicated field. `chain apply` would then exit 1 while a kernel tagger is away, which N482's test does not expect.
And the wait only moves the moment from which a chain counts as added. What passes before that still gets no record, so the test below would have to change too.

**Test.** `tests/bugs/record/late_start_wrong_clock.py --short`, expected to fail.
