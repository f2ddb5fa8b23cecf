# N2303: A copy that is dropped after a NAT with a selector is told at a link that it never took.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** The true hop must be stated or under `or` (promises.md). A NAT selects `src net 192.0.2.0/24`, and `nat>exit` drops one of two copies of five packets. All five read `drop fw>exit`,
and `or` lacks the true link, in 3 of 3 runs. With no selector they are right (1 run). It is a regression: so they are before f04d657a (1 run).

**Cause.** Only read. `Layout::sender_name` goes by the marks that the packet has on that link. Once translated, it no longer fits the NAT's selector.

**Test.** `tests/finds/networks/deed_after_selective_nat_names_wrong_link.py`, which is expected to fail.
