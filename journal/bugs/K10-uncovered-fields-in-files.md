# K10: `verify` on captures misses changes to link headers, VLAN tags, padding, DSCP and ECN, a TTL lowered to 2 or more, and what a link does to all traffic

Status: open

**Found by.** It was a stated limit of release 9bb1a7a.

**How it showed.** Such a change leaves its block clean.

**Cause.** Honest links between two capture points change these fields, and the manual promises no finding for that. A
link that recuts, wraps or doubles everything writes the same file as a way of capturing does, and a merged frame no
longer holds its later segments' ids, so those parts cannot be mended from files.

**Fix.** Mended: a spoilt checksum on a packet that entered weak, and a trailer of over 64 bytes. A first try passed the
harm as health, and failed: a run that is all unhealthy hides it. It is now another digest.

Not tried: a habit for each of DSCP, TTL and VLAN by connection, so that one odd packet is `not_captured`. ECN marks and
multipath TTLs are odd by nature, so it would cost honest traffic.

**Test.** `Accounting.APacketThatEnteredWeakCanBeSpoilt`. Expected to fail:
`Accounting.Open_K10_ALinkThatChangesOnePacketsDscpIsFound`.

**Cost.** None.
