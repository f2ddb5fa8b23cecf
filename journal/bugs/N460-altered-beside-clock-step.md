# N460: in capture files, an altered packet's block is clean if the clock steps beside it, at a function that may drop

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The function alters the first packet after a silence, in which its output's clock stepped back. The block was clean in 10 of 10 runs, with a stray `inject`.
A forward step just after the packet, or a coarse clock, did the same.

**Cause.** A packet that no earlier point saw is dated by the clock of its nearer known neighbour, which was across the step. It landed seconds from its original, which then counted as a policy drop.

**Fix.** When a function that may drop, and may not send, lets out such a packet, no block with a policy drop between the known packets on either side is vouched for. That does not ask the clock.

**Test.** `tests/bugs/captures/altered_beside_clock_step_vouched.py`, with and without `--forward`.

**Cost.** The deed is still told as an `inject`. A real injection leaves the blocks with policy drops beside it unknown.
