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
on purpose gives the same logs, which promise 4 calls a `drop`. So the first loss, and its verdict, are forced.

**Rule.** A busy chain's holds begin at 1 ms, and double only for a MAC that needs it. For each hop, the verifier finds out whether spells end in losses more often than chance allows. That halves the chain's holds, and none of under 0.2 ms is made.
The limit is saved in the ledger, and lasts until the chain's `max_delay` changes. If no MAC then gets through, `status` says why. The drops stay told, and no block is clean without a MAC, so a link gains nothing by dropping held packets on purpose.
[Finding overflows](../finding-overflows.md) has the options and figures.

**The bound.** Take a hop that otherwise loses no packet of a connection that gets through. Let spells have one length *H* and come *M* times a second, with at most *G* from one packet's cell to the next, and *M*(2*H* + 3*G*) ≤ 0.21. A busy chain's usual plan has about 0.15.

1. At most 24 spells lose packets there before the first proof, and 12 before each later one, however seldom they overflow. One that a change of plan cuts short is not counted.
2. To those come the spells that are sent while the proof travels: *M* times a pull and a round trip, which is about ten. While no verifier runs, nothing bounds them.
3. A spell loses at most its own packets and the next.
4. Each proof halves the longest hold for good, so a chain with 3 ms has at most four in its life.

*Proof of 1.* Follow the wealth that bets at a ratio of 6 on any loss in or just after a spell. It bets only on cells within *H* + *G* of the start of a spell that lost a packet. Their odds add up to at most *M*(2*H* + 3*G*).
Each bet divides the wealth by 1 + 5 × its odds, so all of them by at most e^(5 × 0.21) < 3. The spell's own cell multiplies it by 6. So each such spell doubles the wealth, which begins at 2^16, or at 2^28 after a proof, and proves at 2^40.

**What is left.**

- *The first loss* is forced, as above.
- *Several more* are. Let a link lose packets at random, and let *q* be the odds of a spell that ends at a given packet. Then *k* losses all end spells with odds of *q*^*k*, and the logs are those of an overflow. A tagger that gives up its holds for good after *k* does so
  on that honest link with those odds. For odds of 2^-20 and the usual *q* of 1/80, *k* is 4. The watch takes about 6.
- *Those in flight* are, since a MAC needs its spells within 1.65 s and no tap can see the loss alone. Their number is not the least possible: a slower first MAC spared a third, at a cost in throughput.
- *A hop that itself drops a share of every connection at random* has no fixed bound, and no rule can give one. As that share nears 1, the logs with and without an overflow become the same. With a tenth the proof took 2 s. With half, and a policer that lost one packet
  for each 300 that were blocked, none came in 40 s.

**Test.** `Overflows.N2323_*`, `LearnedLimit.*`, `OverflowWatchTest.N2323_*` and `SenderTest.N2323_*`. `FindsThemWithinItsBound*` tries the bound. The first losses show in `Overflows.N2323_TheFirstSpells*`, and at times in `tests/bugs/kernel/release_overflows_short_shaper.py --inside`.

**Review of the proof,** by a second model. Accepted for the first losses, for those in flight, and for a hop that drops at random. The arithmetic of the bound holds, and the bets are fair since no wealth bets twice on a symbol.
A tagger that restarted with no verifier had no proof, and is mended ([N5403](N5403-restarted-tagger-forgets-its-limit.md)).

One part is a choice, and no proof covers it: a queue that first overflows while no verifier runs goes on losing packets until one does. To stop all holds then would end that, and leave every chain's backlog without a clean block after each outage.
A link can also end a chain's holds for good with some tens of aimed drops. Those are told, and `status` says why.

**Reopened** for those two. The second is mended: the limit now expires ([Q50](Q50-aimed-drops-end-holds-for-good.md)), so step 4 of the bound holds for each try, and not for a chain's life. Nothing has been tried for the first, which `Overflows.Open_N2323_*` shows.
