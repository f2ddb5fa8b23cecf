# N6501: Above about 2.2 million packets/s on one chain, a firewall in the kernel can inject with no finding until its witness is sure of all names.

Status: open
Class: CLEAN

**Found by.** A developer (a model). It is what the fix of [N6500](N6500-filters-stay-full.md) leaves. The rate is worked out from the filters' room, and was not run at full size.

**Cause.** As there. The witness takes over an hour at that rate.

**Why it may be a limit.** After a start, to tell a forgery is to answer membership in the set of all that passed in the first 33 s, with no false negative. No fixed memory does that at every rate: it is the second proof of [N5100](N5100-count-forgets-what-a-function-blocked.md), which needs no count.
A part of the names at a time is then the best that can be done, and the witness does that. The rate and the time are our choice. No second model has checked this.

**What would shorten it.** The core could recall a part of the names at a time too. With a hundred times the witness's room, it would be sure in two or three turns of 33 s.

**Test.** `BusyFirewall.Open_N6501_*`.
