# K97: the test of an overflow with nothing behind it failed CI once, and had been eased twice

Status: not a bug

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** It failed on a fresh machine, where the kernel's stamps began late.

**Judgement.** That was a fault of the product, since mended. The test still asks what promise 4 does: one lapse, with no later packet to prompt it,
whose bound covers the true loss, and an exact count. Another running tap could hide the fault from it, but a second test now turns the stamps off on
its own socket.

**Test.** `TapPumpTest.AnOverflowIsALapseThoughNothingFollowsIt`, `AnOverflowIsNotPassedThoughTheKernelStampedNothing`.

**Second opinion.** Another developer (a model) read both tests against promise 4, "a proven upper bound on the packets that it lost", and agrees. The first asks for exactly one lapse, a bound no less than the loss and an exact count. The second cannot be helped by another tap.
