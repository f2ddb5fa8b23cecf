# N2420: A pcap file whose last pages are zeros reads as tampered if they begin inside a frame.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** Promise 4: "Tampered is proven". A crash zeroes whole pages, which seldom begin between two frames. Zeroed from a multiple of 4096 bytes, an honest capture gave one `inject` in 6 of 6 runs.
Cut off there, it gave none (1 run). It is the rest of H817, and a regression of 1ff360d4: the earlier build refused these files (5 of 5). A pcapng file is refused (3 of 3).

**Cause.** Only read. `next_of_pcap` notices the zeros at the next frame's header, after it has handed out the half-zeroed frame.

**What we did.** A file with a record of zeros is refused as damaged, since the zeros may have begun inside the frame before.

**Test.** `BadInput.H817_N2420_*`. The script that first showed it passes.
