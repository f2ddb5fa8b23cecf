# N2323: The end of a hold can overflow a short queue or a policer that the tagger cannot see, as on another host, so packets are lost and the function is accused.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs, trying the first fix of H414.

**How it showed.** It breaks promises 1 and 4. Before a `tbf` of 100 Mbit/s, a smooth flow of under 40 Mbit/s lost 62 of 28,275 packets with a limit of 10,000 bytes, and 38 of 14,426 and 39 of 15,822 with one of 6,000.
All read `drop` at the function. Two runs with `carries = "none"` lost nothing. Before H414's fix, 38 of 16,563 were lost. The manual warns of such a queue, but no entry had it.

**Cause.** A spell's frames leave at once, and their number took no account of the queue.

**Queues in sight.** That case passes: a spell now [fits the queues of the tagger's network namespace](../fitting-spells-to-queues.md) (`ShaperHarmTest.N2323_*`, `RoomTest.N2323_*`).

**Cost.** One short queue shortens the spells of all that host's chains.

**Out of sight** are a queue in another namespace or on another host, a policer, and a kind of qdisc whose limit is not read.

**No rule can remove all of it.** A MAC in the timing needs some packet to be delayed more than a later one, since delays are bounded. Those two then leave closer together than they came. Take an even flow behind a policer
of just its rate, with a bucket of one packet. It loses nothing with no holds, and loses a packet to any MAC. Until then it looks the same from every tap as a free path, on which the brief wants `clean`. And a function that drops that packet
on purpose gives the same logs, which promise 4 calls a `drop`. So the first loss, and its verdict, are forced. Later losses are not, which is why this stays open.

**Rule.** The verifier finds out whether lost packets are held ones more often than chance allows, and tells the tagger. That halves the chain's holds for as long as it has its key, and makes none of under 0.2 ms.
If no MAC then gets through, `status` says why. The drops stay told, and no block is clean without a MAC, so a link gains nothing by dropping held packets on purpose.

| Path | Lost | When |
|---|---|---|
| Simulated, 5,000 packets/s, a policer with a bucket of 4 | 295 | In the first 4 s; then clean |
| The same, a bucket of 1 | 472 | In the first 4 s; then no holds |
| A bucket of 4, while the firewall blocks a tenth of all packets at random | Not counted | 21 came after the first 10 s |
| The same, while it blocks half | 109 | Until 34 s; no proof came in 40 s |
| Real programs, the script's `tbf`, 115,000 packets in 30 s | 124 and 160 | In the first 2.3 s; then clean |

In that last case ee3e5331 lost 205, also in its first 2.3 s, since it shortens its holds anyway once MACs are cheap. So the rule ends losses that would go on, and spares few of the first.

**Left.** The losses that make the proof read `drop`: at a chain's start, and again after a new key or a restart of its tagger. And where many packets are blocked, a rare overflow hides among them with no useful bound.
The verifier bets only on a spell's first loss, and does not know there at which hop a packet was lost. A bet for each hop, or only on flows that otherwise get through, should find it.

**Test.** `Overflows.N2323_*`, `OverflowWatchTest` and `SenderTest.N2323_*`, which were not run without the rule. What is left shows in `Overflows.Open_N2323_*` and `tests/finds/plane/release_overflows_short_shaper.py --inside`. [Harmless holds](../harmless-holds.md) has the design.
