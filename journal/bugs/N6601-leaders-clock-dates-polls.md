# N6601: a gateway that dated polls by the leader's clock called stale data current

Status: fixed
Class: WRONG

**Found by.** A tester (a model), by reading. No release has it.

**How it showed.** In simulated time, answers took 1.3 s to reach a gateway. With the leader's clock slewed by 1.5%, or after one standstill of 1 s on the gateway, ages were 1.0 to 1.3 s too small,
and a stream that lacked a verdict of 2.6 s ago said `behind: false`. That lasted as long as the slow answers.

**Cause.** Each answer was dated from the last one, by the leader's clock. Any error of that clock added up, until an answer counted as given when it arrived.

**Fix.** An answer is dated by when it was asked for, as before. [The other choice](../trying-deferred-saves.md#dating-a-poll) gained next to nothing.

**Tests.** `SlowAnswers.N6601_*`.

**Cost.** A quiet chain reads as behind somewhat more often while its leader's waits are 160 ms or longer ([K93](K93-busy-ledger-costs-neighbours.md)).
