# N2303: A copy that is dropped after a NAT with a selector is told at a link that it never took.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** The true hop must be stated or under `or` (promises.md). A NAT selects `src net 192.0.2.0/24`, and `nat>exit` drops one of two copies of five packets. All five read `drop fw>exit`,
and `or` lacks the true link, in 3 of 3 runs. With no selector they are right (1 run). It is a regression: so they are before f04d657a (1 run).

**Cause.** The fix of H216 named the link by the packet's marks, and a translated packet no longer fits the NAT's selector.

**Fix.** A missing packet is named by the function that it was seen to leave. An extra one lists the other name under `or`, if a function may change or make packets.

**Test.** `Excuses.N2303_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
