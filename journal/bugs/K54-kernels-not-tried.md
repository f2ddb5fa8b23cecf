# K54: the manual promises Linux 6.1 or later, but today's kernel programs have been loaded only on 6.18 and 7.3

Status: open

**Found by.** The project's own documents.

**How it showed.** Linux 6.18 once refused a program that 6.1 and 7.3 took. So kernels in between cannot be taken for granted.

**Cause.** Each kernel checks programs in its own way, and only a few can be run here.

**Fix.** Mended: the tagger's program gives the checker less to do (3,400 instructions on 7.3, from 4,100), and no longer leans on how it prunes loops. The kernel
tests have run on 6.18.44. Left: the programs have changed, and `make test-kernel`, which boots 6.1, could not be run since. They use only helpers that 6.1's
`linux/bpf.h` lists. Run it before a release.

**Tried again** by a reviewer (a model), on 7.3 alone: the programs load, and `faults --attach kernel` and tests/live_check ran on them. No other kernel was at hand, and
virtual machines were not to be used, so `make test-kernel` has still not run.

**Test.** None can be expected to fail, since no kernel is known to refuse the programs. `make test-kernel` is the check.

**Cost.** None.
