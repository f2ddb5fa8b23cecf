# K110: an inline tap's handling of a host that is out of socket memory has never been run, nor have live faults together with steps of a tagger's clock

Status: open
Class: TEST

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of the product.

**How it showed.** The last round's closing notes list what was not checked.

**Closed.** Raft's restart rule now has been searched to the end at the size where `VOTES_ADD_UP` fails: `lab/models/check.sh 5 2 2 1 4` holds in 60,182,746 states, and takes
ten minutes. Live faults have run on today's kernel programs, with `max_delay` measured ([live-check-runs.md](../live-check-runs.md)).

The outside check now runs overlapping faults with clock steps, retention and a NAT, and found [N540](N540-unlogged-copy-hides-a-drop.md) and [N541](N541-flood-costs-a-bulky-chain.md).

**Left.** The `MemErrors` path needs `net.ipv4.udp_mem` lowered, which holds for the whole machine, and others were using this one. Steps of a tagger's clock, full disks, expelled
servers, `normalize` and `reject` have tests of their own, but no live run has them under overlapping faults.

**Test.** None can be expected to fail: these are gaps in checking, with no known fault behind them.
