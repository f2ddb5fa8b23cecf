# N6554: With several taggers on the same CPUs, connections that keep changing CPU still stop them for a second.

Status: open
Class: HARM

**Found by.** A tester (a model), [trying the waits](../trying-the-waits.md), after [N6552](N6552-three-cpus-wait-for-each-other.md)'s fix.

**How it showed.** Two copies of N6552's test ran on three busy cores, beside eight of another test, each with a tagger in its own namespace. A sender stopped for about a second in 11 runs, at `rx` and `tx`. Two copies on four cores had passed 24 of 24.

**Cause.** Not traced. Each tagger has its own record of which CPU waits, so by the code one CPU can wait in the first tagger for a CPU that waits for it in the second, and neither sees a ring.
The two processes of a reload would be such a pair. It may also be a ring within one tagger that N6552's fix misses.

**Ways out.** A record of waits that all of a host's taggers share, or a shorter limit ([N6551](N6551-a-stall-spreads-to-other-cpus.md)).

**Test.** None in CI, where it would stop other tests' CPUs. Run two of `CW_ALONE=1 kernel_tests --gtest_filter='*N6552*' --gtest_repeat=20` on the same three busy cores.
