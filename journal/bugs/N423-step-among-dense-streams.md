# N423: `verify` accuses nearly every packet if a capture's clock steps among several dense streams of identical packets

Status: fixed

**Found by.** A tester (a model), with random traffic on the real programs (seeds 300049 and 400068). It is older than N267's fix.

**How it showed.** Five streams, with 1 ms between packets and none that is like no other. A step of 2 s gives about 1,964 `drop`s in 2,000 packets. In a function's capture it gave as many `reroute`s.

**Cause.** Not the aligner, as was guessed. A stream with no pause of 100 ms is one run of equal frames. The step cut five such runs into ten, which is enough for a habit, so the capture
was taken for a mirror port that holds each packet 64 times, and was folded. A stall or jitter did the same.

**Fix.** A capture is folded in that way only if it has half as many frames again as the entry, or if the entry has a lone frame for at least half of its runs.

**Test.** `tests/bugs/captures/step_among_dense_streams_accused.py`.

**Cost.** None.
