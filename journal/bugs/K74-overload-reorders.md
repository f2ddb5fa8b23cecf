# K74: a kernel tagger once reordered a connection on an overloaded machine; three likely causes are mended, but it was never traced

Status: open

**Found by.** The project's own documents.

**How it showed.** Once, as `connection_reordered` in `bench cluster --seconds 8 --seed 7401`. It was never traced, and I did not see it again.

**Cause.** Reading the code gave three ways, all of which need a stalled thread or CPU. One is F116, which a late process opened as a paused one did. The
standby thread could write on one CPU while the other's frames still lay in its backlog. And frames were released by their time, which two CPUs racing for a
gate can put in the wrong order.

**Fix.** F116's fence, at every kind of point. No turn is written until the last one's fence is back. Each chain's frames wait in one line, by ticket. Lateness
no longer opens a gate (K75).

**Test.** F116's, and `LinesTest.NoPartLeavesBeforeAnEarlierOneOfItsLine`. The original command and one starved run reordered nothing, which proves little for
so rare a fault.

**Cost.** Each turn writes one more frame, which goes through the backlog eight times.

**Review.** A reviewer (a model) opened this again. The fault was never reproduced, so nothing shows that its cause was among the three. No test can
show it yet; `connection_reordered` in every live run watches for it.
