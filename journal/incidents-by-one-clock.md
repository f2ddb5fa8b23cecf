# Incidents go by one clock

**The problem.** Each tagger dates its blocks, and the ledger took each turn between two clocks for a step of one (V702, V703, V707). A blackout needs times to well within 2 s.

| Option | Why not |
|---|---|
| The time at which a verdict arrives | A backlog of a minute arrives in a second, so its blackout would vanish. |
| The ledger estimates each log's offset, from when its blocks arrive and how far the chain was complete | It is good only to a verdict's delay, about a second. The ledger's clock also stands still while there is no leader, and the leaders' wall clocks may be wrong. Each of those needed a rule of its own, and could have faked a blackout on a chain with one right clock. |
| The verifier's wall clock | A move between verifiers would be a step, also on a chain with one tagger. |
| **One of the chain's taggers** | Chosen. None of the others was built. |

The verifier places every tagger's clock to milliseconds. It takes the one nearest the median, with its own as a vote, and each verdict says how far its dates are from that (`verify/chain_clock.h`).
The ledger shifts a copy, and folds that. The saved verdict keeps its tagger's dates. A lone tagger, and clocks within 100 ms, have no skew, so they cost no byte and change nothing.

One clock is not enough: a tagger that was silent returns with old blocks (N8023, N8026). A block that lies in its own tagger's outage shows no step.

**Left.** If the chosen clock steps, or a tagger's joining changes the choice, the ledger sees one step, as it always did for a lone tagger.
