# K7: a link injects a VXLAN datagram in outer fragments, and no verdict tells of it

Status: fixed

**Found by.** The project's own manual, from reading the code.

**How it showed.** A first fragment counted as one missed packet, which also bought an excuse. One that ended before the VNI was not counted at all.

**Cause.** Only a first fragment says whose a datagram is, so the program copied none.

**Fix.** Wherever there is a VXLAN point, the program copies every fragment that may be of UDP, and the reader joins them. A link's datagram is then an `inject`, and an honest one can be clean.

Joining alone would have let a link show the tap one datagram and the receiver another: with overlaps, with decoys that only the tap takes, or with a fragment planted before the real one and kept by the receiver for
up to 60 s. To copy Linux's rules exactly needs its memory limits and `ipfrag_max_dist`. So every irregular case is a new kind of lapse, a doubt, which gives a record and keeps that time's blocks from being
clean, and excuses nothing. We did not log a lone first fragment as a packet, since one honest loss would then read as an `inject` too. To call every fragment a `modify`, as RFC 7348 would allow, accuses inline taps' own datagrams.

**Test.** `FragmentsTest`.

**Cost.** A link that injects with irregular fragments gets `unverifiable` and an incident, and not `inject`. Up to 16 MiB of fragments a node. While the ring has no room for
fragments, a first one that ends before the VNI can be missed with no record.
