# A verifier accuses only within a lease on its settings

## The problem

An operator removed a function while the chain's server was cut off from the ledgers, and unwired it a second later. Taps and verifier went on under the old path, and 1,532 to 1,700 honest packets read `reroute` (N1261).
Release 207f277 passed that script because it threw away all that was unsaved at a change, which also threw away true findings (G10). Even it would have saved the false ones, had the verdicts' group come back first.

## Options

| Option | Verdict |
|---|---|
| The command waits for the chain's taps, and exits 1 if they are silent | Only a warning. The change stands, and the tenant is still told of tampering. |
| Judge old logs up to the change's date | That date is on a ledger's wall clock, which may step. And findings can be saved before the verifier hears of any date. |
| Read no log past the last sync with group 0 | Right and simple, but every chain of the fleet would stop at each of group 0's elections. |
| Hold each finding until a later sync | Exact. A sync is held for 400 ms, so each finding, and every verdict behind it, would be 0.4 to 0.8 s later. |
| **A lease of 1.4 s from each sync, for findings only** | Chosen. It costs nothing while syncs come. |

A step whose core finds something past the lease is thrown away, and the chain replays from its checkpoint once the lease covers that time. We first meant to filter verdicts in the outbox. But an untold finding
also travels in the checkpoint, from which the next settings' verifier tells it as a stray. So the test is on the core's output.

If new settings come after the lease has run out, the old logs are judged up to their first finding past it, and the open-ended record stands for the rest. If they come in time, the old logs end a second later
at most, even if no tap has heard. Before, they went on until one tap had.

## The cost

While group 0 has no leader, a chain with a finding is behind. And a verifier that was cut off just before a change accuses by the old settings for up to 1.4 s, so the manual asks for 2 s between the command and the rewiring.
