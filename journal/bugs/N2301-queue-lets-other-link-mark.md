# N2301: A queue that is declared on one link lets another link mark packets as congested, and that reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** networks.md lets only "a link with a declared queue" mark. A two-way chain declares one after the IPS. A switch turns ECT(0) into CE in ten answers on `fw>exit`.
Every block is clean, in 3 of 3 runs. With no queue all ten are told (1 run). It is a regression: so they are before f04d657a (1 run).

**Cause.** The fix of H215 gave the leave to a hop, and several links can be one hop.

**Fix.** It holds only for packets from a source that declares a queue. Copies from several sources that are inside together still share it.

**Test.** `Excuses.N2301_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
