# N5250: Junk that overloads one tap can make the taps before its link shed the chain too, so drops there get no finding.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), by reading. It was not shown on real programs.

**Cause.** A tap with no time sheds a chain, and all the chain's other taps followed it, since packets that only some points have logged are dear to decide. Those taps may have had room.
Their lapses then excuse any drop of that time. A first fix spared a tap with under a third of the flooded one's packets, which left all junk of under twice the chain's rate.

**Fix.** [A tap that has time never sheds](../overloaded-server.md#junk). It joins in another's cut only if they are one process, its own thread was waiting for a core at that moment, and it has the flood too.
A verifier's order begins nothing. It only has the taps that shed the chain take it back together, within 2 s of their own trouble.

Taps that wait for the same cores still shed together, whoever filled those cores. That is their own server's overload, which promise 4 excuses.

**Tests.** `TapsOfAChain.N5250_*`, `ShedOrders.N5250_*` and `WatchedPumpTest.N5250_*`.
