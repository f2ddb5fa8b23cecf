# K93: a busy ledger node, or another tenant's heavy chain, can make a tenant read as behind for moments

Status: open
Class: LATE

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** Three ways, none of which gives a wrong answer. A ledger node whose thread is busy asks all verifiers for fewer reports.
Heavy chains on one verifier wait for each other's longest steps. And a gateway that had not heard of a new chain stopped every tenant's
incident feed before that chain's first incident.

**Cause.** Threads are shared, and a read of incidents did not say whose it is.

**Fix.** The third is fixed: a read of incidents names its tenant, and passes over chains whose lists are another's. The first two are left. Searches, expiry and applying take short
turns (F36, F37), which makes the first rarer. A quiet chain's verdicts are complete 1.5 s late at best, so it has 0.47 s to spare, and a busy leader asks for reports only every 0.6 s. Letting urgent reports through would not do:
nearly every verifier has a quiet chain, so all reports would be urgent just when the leader has no time for them. The second way was not tried.

A second developer (a model) cut the longest gap between reports from 0.6 s to 0.15 s. The chain still read as behind, and the busy leader got 415 reports where it usually gets 200.
That was undone. So the gap is not the only cause: the waits of 140 ms on that thread use up the 0.47 s too.

A third mended the first way with three changes. A verifier times its reports, and sends one early, whatever gap the leader asks for, if three such waits would use up a chain's slack and the report can still save it.
That adds reports only while waits are 70 to 150 ms. A gateway dates a poll's answer by the leader's clock, and not by when it asked. A leader answers a poll after the reports that came with it.
With two waits in place of three, a hopeless chain sent 273 reports where 200 are usual.
The dating was taken out again, since it called stale data current ([N6601](N6601-leaders-clock-dates-polls.md)). The test passes without it.

A fourth looked at the second way. A verifier has at least two side threads, and no tenant gets over half, so one other tenant's steps delay none. `TwoThreads.K93_*` holds that; it passed at once. The long steps of two other tenants can still fill two threads.
With two tenants' heavy chains on one verifier, on 32 quiet cores, every verdict came within 1.64 s in three runs: `bench cluster --servers 2 --verifier-pool 1 --chains 6 --max-chain-rate 100000 --rate 240000 --ledgers 3 --replicas 3 --seconds 15`.
But each run had 4 to 6 spells of `behind`, of up to 1 s. They are not traced, and may be the chains' starts and ends. So it stays open.

**Tests.** `Lagging.AnotherTenantsNewChainDoesNotHoldUpTheFeed`; it now binds the list to its tenant, as a ledger node's gate does.
`BusyLedger.K93_AQuietChainStaysCurrentWhileOthersKeepTheThreadBusy` shows the first way.

**Cost.** None.
