# N423: `verify` accuses nearly every packet if a capture's clock steps among several dense streams of identical packets

Status: open

**Found by.** A tester (a model), with random traffic on the real programs (seeds 300049 and 400068). It is older than N267's fix.

**How it showed.** Five streams, with 1 ms between packets and none that is like no other. A step of 2 s gives about 1,964 `drop`s in 2,000 packets. In a function's capture it gave as many `reroute`s.

**Cause.** Not traced. Some copy is always on time, as in N371, but nothing is blocked here, and packets before the step are accused too.

**Fix.** None was tried.

**Test.** `tests/bugs/captures/step_among_dense_streams_accused.py`.

**Cost.** None.
