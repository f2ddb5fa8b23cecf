# K88: a short stall of its verifier puts a quiet chain's readers behind, and about one verdict in 10,000 takes over 2 s with no fault

Status: open
Class: LATE

**Found by.** The project's own documents admitted it.

**How it showed.** `bench cluster --seconds 10 --seed 7310`. In the simulator a stall of 200 ms did not do it at any of 40
moments, and one of 400 ms did.

**Cause.** A quiet chain's block waits 1.65 s for its MAC, which leaves 0.35 s for all else. Readers are told.

**Fix.** Nothing was tried. A shorter wait would cost quiet chains coverage.

**Judgement,** by a reviewer (a model) that wrote none of the code. The stall is allowed: "A fault may cost time", and the reader is told. The rest is not,
since promise 6 wants 2 s "in steady state". tests/live_check saw it too with no fault: three blocks after 2.02 to 2.08 s, in each of two runs with inline taps on busy
cores. All were a chain's first, which had waited out its MAC. The test's stall stands in for a busy machine.

**Test.** `Lateness.Open_K88_AShortStallLeavesAQuietChainCurrent`, expected to fail.

**Cost.** None.

**Measured again,** once, with the spill threads in, on four cores of a busy machine: `bench cluster --attach kernel --rate 12600 --chains 20 --servers 3 --seconds 80 --seed 7310`. Of 9,409 verdicts 99.92% came within 2 s, and the slowest after 2.31 s. So it still shows.

The same command after N6603's fix, on a full machine, had one of about 9,200 verdicts late, at 2.05 s. The wait was left as it is: `kCarryLimit` must outlast a block of 1.5 s, or a slow chain's next round could not carry its MAC.
