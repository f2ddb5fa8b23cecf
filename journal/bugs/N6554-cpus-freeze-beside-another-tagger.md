# N6554: With several taggers on the same CPUs, connections that keep changing CPU still stop them for a second.

Status: fixed
Class: HARM

**Found by.** A tester (a model), [trying the waits](../trying-the-waits.md), after [N6552](N6552-three-cpus-wait-for-each-other.md)'s fix.

**How it showed.** Two copies of N6552's test ran on three busy cores, beside eight of another test, each with a tagger in its own namespace. A sender stopped for about a second in 11 runs, at `rx` and `tx`. Two copies on four cores had passed 24 of 24.

**Cause.** Not traced. Each tagger has its own record of which CPU waits, so by the code one CPU can wait in the first tagger for a CPU that waits for it in the second, and neither sees a ring.
The two processes of a reload would be such a pair. It may also be a ring within one tagger that N6552's fix misses.

**Fix.** A frame is [parked, and no CPU waits](../no-cpu-waits.md), so there is no ring of any kind. We did not find out which kind this was: at a load of about 100, one tagger alone also stopped its sender for a second, in both runs of N6552's test.

**Test.** `NoisyGatesTest.N6554_*` has two taggers, and stopped for 1.0 s at both points before the fix. The noisy tests now run beside each other, in CI too.
