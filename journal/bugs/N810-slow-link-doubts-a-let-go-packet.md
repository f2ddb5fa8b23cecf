# N810: An untouched block reads `late_or_injected` if a function lets a packet go late and a link below is slow

Status: fixed

**Found by.** A tester (a model), who tried the change for [K3](K3-blocked-packet-turns-up-late.md) on the real programs. No release had it.

**How it showed.** A function with `may_drop` held a packet for 0.8 s now and then, and the next link took 0.7 s for all. Every packet arrived, but 6 or 7 of about 15 blocks were `late_or_injected`.

**Cause.** The block was doubted as soon as the verifier knew that its blocked packet had been let go and had not yet arrived below. Nothing took the doubt back when it arrived.

**Fix.** The block notes where the packet is awaited, and is doubted only if that loss has been accused or excused by the time of its verdict. So a second function that blocks the packet
costs it nothing either. Asking at once whether the packet was lost was tried first, and never doubted a block: a dropped packet is still awaited then too.

**Test.** `ABlockThatIsStillOpen.IsNotDoubtedForASlowLinkBelow`. On the real programs, 20 honest chains with slow or stalling links, and slow or blocking second functions, had no such verdict.

**Cost.** A block that is judged while its dropped packet is still awaited is vouched for, as in the last release. That is part of K3.
