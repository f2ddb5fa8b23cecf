# N1: one tenant's slow link made a shared inline tap lose another tenant's packets

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** One tenant sent 90 Mbit/s towards a link of 10. In the tester's run, another lost about 2,260 of 3,000 packets on its own idle link.

**Cause.** A tap sends for all chains through one socket, and the kernel charges that socket for whatever waits in any link's queue. Once it was full, every
send failed.

**Fix.** When the socket is full, the tap puts a new one in its place and tries again. Only each link's own queue then limits what waits for it. A larger buffer
would need a privilege. A socket for each destination would need thousands of descriptors, and a system call for each.

**Test.** `UdpTrouble.WhatWaitsForASlowLinkCostsOtherDestinationsNothing` delivered 428 of 1,200 before. The tester's script now loses 0 of 3,000, at a witness
and at an exit.

**Cost.** A slow link's queue may now fill to its own limit: 56 MB in that run. A queue that serves each socket in turn, as `fq` does, could reorder at the
change, if it let one socket fill; by default it drops first. That was not run.
