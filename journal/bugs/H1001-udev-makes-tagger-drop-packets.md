# H1001: On a stock Debian 12, a kernel tagger at an rx point drops nearly all of the tenant's packets and accuses the link, while status says healthy.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are its own.

**How it showed.** With the package on a minimal Debian 12, 43 of 2,000 packets arrived. The link was accused, and `status` said `healthy`.

**Cause.** udev gave the hub an address, and a bridge with no port then loses its carrier. Before Linux 6.4 a frame reaches the hub by `mirred`, which drops it if there is no carrier. The program looked only at `IFF_UP`, and nothing checked that held frames came back.

**Fix.** [N1803](N1803-udev-ends-all-holds.md) gave the hub a port. Now also no spell begins unless the hub has a carrier and the queue is seen to keep its plug, and a chain whose frames do not come back is distrusted ([holding on evidence](../holding-on-evidence.md)).

**Cost.** A few reads of kernel memory for each spell, and two hashes for each held frame.

**Test.** `HarmTest.H1001_*`, and `make test-package`, which counts arrivals at an `rx` and a `tx` point beside the real udev.

**Ran.** Those tests, on Linux 7.3 and on 6.1 under emulation. With the package and the real udev, every packet arrived at both points.
