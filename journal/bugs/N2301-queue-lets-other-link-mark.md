# N2301: A queue that is declared on one link lets another link mark packets as congested, and that reads clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** networks.md lets only "a link with a declared queue" mark. A two-way chain declares one after the IPS. A switch turns ECT(0) into CE in ten answers on `fw>exit`.
Every block is clean, in 3 of 3 runs. With no queue all ten are told (1 run). It is a regression: so they are before f04d657a (1 run).

**Cause.** Only read. `add_ends` sets `may_mark` for a whole hop if any of its senders has a queue, and both directions end in one hop. Links past a selective function, and other instances' links, share hops too. Those were not tried.

**Test.** `tests/finds/networks/queue_lets_other_link_mark.py`, which is expected to fail.
