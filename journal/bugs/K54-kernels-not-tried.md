# K54: The kernel tests have run on only one kernel between 6.1 and 7.3, and with Linux's default backlog only under emulation.

Status: open
Class: TEST

**Found by.** The project's own documents.

**How it showed.** Linux 6.18 once refused a program that 6.1 and 7.3 took. So kernels in between cannot be taken for granted.

**Cause.** Each kernel checks programs in its own way, and only a few can be run here.

**Fix.** The kernel tests have run on Debian's 6.1.197. [What they found](../holding-in-the-kernel.md#debian-12s-kernel) is mended or stated. Kernels between that and 7.3 have not been tried with today's programs.

**Test.** `make test-kernel`.

**Reopened.** This entry was "the manual promises Linux 6.1 or later, but today's kernel programs have been loaded only on 6.18 and 7.3", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: The kernel tests have run on no kernel between 6.1 and 7.3, and with Linux's default backlog only under emulation.

**Mended in part.** A developer (a model) ran them on Debian 12's 6.12.124, under emulation. Every program loaded. 363 tests passed, 19 were skipped, and three failed ([N3341](N3341-merged-tunnel-frame-begins-no-spell.md)).

**No test can be expected to fail.** This is a gap in checking. Debian 12 packages no other kernel between the two, and the backlog's length is the whole machine's, which others were using.
