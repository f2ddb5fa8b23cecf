# N222: a block's doubt is given the wrong reason, as `no_evidence` or `identical_copies`

Status: fixed

**Found by.** A developer (a model), among the simulator's "unknown without cause" (K57).

**How it showed.** With no fault, a stray said `no_evidence`. Elsewhere a packet with no copies read `identical_copies`.

**Cause.** A tampered block has no room for a doubt, so a stray tells it, and that always said that evidence was lost. Mostly a firewall had let nothing out as the traffic ended. And a packet that
seemed rerouted, but may have waited in a stalled tap while that was blind, took the reason of a copy.

**Fix.** The stray has the doubt's own reason and place. The packet with no copies is `tap_blind`. The audit accepts a `function_silent` stray only after a block with a blocked packet.

**Test.** `Homes.ATamperedBlocksDoubtKeepsItsReason`. The second case was seen only in seeds, and has no test of its own.

**Cost.** None.
