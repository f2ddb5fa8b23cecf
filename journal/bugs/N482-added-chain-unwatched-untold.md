# N482: a chain that is added while its kernel taps are paused has an unwatched time with no record

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** 1,500 packets crossed the new chain before its taps woke, and 15 were dropped. Its list was complete and empty. With the taps killed it had a record, but no incident.

**Cause.** A chain's first log was taken to have nothing before it. That holds for an inline tagger, without which no packet flows, but not in the kernel.

**Fix.** If a kernel tagger's first log begins over 5 s after the chain was added, that time gets a `tap_blind` record, which raises an incident. A shorter time still gets none, since every new
chain has one ([N593](N593-short-late-start-untold.md)). Until [N592](N592-late-start-wrong-clock.md) the rule compared the tagger's wall clock with the controller's. The time of the verifier's claim would need no wall clock, but a chain whose taps are silent keeps changing owners.

**Test.** `tests/bugs/record/added_chain_unwatched_untold.py`, also with `--killed`.

**Cost.** See N592.
