# N2323: The end of a hold can overflow a short queue or a policer that the tagger cannot see, as on another host, so packets are lost and the function is accused.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs, trying the first fix of H414.

**How it showed.** It breaks promises 1 and 4. Before a `tbf` of 100 Mbit/s, a smooth flow of under 40 Mbit/s lost 62 of 28,275 packets with a limit of 10,000 bytes, and 38 of 14,426 and 39 of 15,822 with one of 6,000.
All read `drop` at the function. Two runs with `carries = "none"` lost nothing. Before H414's fix, 38 of 16,563 were lost. The manual warns of such a queue, but no entry had it.

**Cause.** A spell's frames leave at once, and their number took no account of the queue.

**Mended in part.** That case passes: a spell now [fits the queues of the tagger's network namespace](../fitting-spells-to-queues.md) (`ShaperHarmTest.N2323_*`, `RoomTest.N2323_*`).

**Cost.** One short queue shortens the spells of all that host's chains.

**Left.** A queue in another namespace or on another host, a policer, and a kind of qdisc whose limit is not read. Pacing would help those, and was not built.

**No rule can remove all of it.** A MAC in the timing needs some packet to be delayed more than a later one, since delays are bounded. Those two then leave closer together than they came. Take an even flow behind a policer
of just its rate, with a bucket of one packet. It loses nothing with no holds, and loses a packet to any MAC. Until then it looks the same from every tap as a free path, on which the brief wants `clean`. And a function that drops that packet
on purpose gives the same logs, which promise 4 calls a `drop`. So the first loss, and its verdict, are forced. Later losses are not, which is why this stays open.

**Left to try.** Both are reasoned only.

- To let frames go at twice the pace that they came. It would spare queues that are under half full. It needs a plug for each frame, and a verifier that expects the pace.
- To shorten a chain's holds when the verifier finds that held packets are lost more often than others. A TCP flow that fills its link loses packets anyway, and would lose them at spells' ends, so it would never read clean.

**Test.** `tests/finds/plane/release_overflows_short_shaper.py --inside`, which puts the shaper in the function's namespace.
