# N593: what passes in a new chain's first seconds, before its kernel tagger attaches, gets no record

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The taps were paused for 4 s while a chain was added. 1,039 packets passed and 11 were dropped, with no verdict or record.

**Cause.** [N482](N482-added-chain-unwatched-untold.md) allows a tagger 5 s. Since [N592](N592-late-start-wrong-clock.md) those count only while a verifier has the chain, so by the code a longer absence is missed too if
the verifiers are down meanwhile. After a minute the age is not saved, so the record for a tagger whose clock is behind may begin late by as much.

**Fix.** The time before a new chain's kernel tagger attaches is a gap like any other, however short, and gets a `settings_changed` stray ([recovering-runs.md](../recovering-runs.md)).

**Test.** `tests/bugs/record/late_start_wrong_clock.py --short`.
