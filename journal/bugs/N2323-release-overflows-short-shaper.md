# N2323: The end of a hold overflows a shaper's short queue, so packets are lost and the function is accused, while status is healthy.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs, trying the first fix of H414.

**How it showed.** It breaks promises 1 and 4. Before a `tbf` of 100 Mbit/s, a smooth flow of under 40 Mbit/s lost 62 of 28,275 packets with a limit of 10,000 bytes, and 38 of 14,426 and 39 of 15,822 with one of 6,000.
All read `drop` at the function. Two runs with `carries = "none"` lost nothing. Before H414's fix, 38 of 16,563 were lost. The manual warns of such a queue, but no entry had it.

**Cause.** Only read. A spell's frames leave at once. The tagger checks them only as far as its own hook, so it never learns of the loss, and goes on holding.

**Test.** `tests/finds/plane/release_overflows_short_shaper.py`.

**Not tried.** A developer (a model) suggests an experiment in place of a smaller limit: when a chain loses packets, stop its holds for a moment, and distrust it if the loss stops. The verifier sees such loss on any host, and knows which packets were held.
