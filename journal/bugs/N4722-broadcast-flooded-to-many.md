# N4722: A broadcast that was flooded to more than one other point raised a critical incident.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with a subnet broadcast on a Linux bridge that all functions share. Three of them read as 3 `inject` and 12 `reroute` on a chain with a way back, and as `drop dpi` on another.

**Cause.** [P6](P6-subnet-broadcast-reads-modify.md) excused only a `reroute` at an arrival. The core pairs one extra packet with one that is missing, so further copies are injections.
And a router that gets a copy discards it, which is a `drop`, or half of another `reroute`.

**Rule.** A packet for an IP group whose digest a sender's tap logged in the last 3 s may turn up at any point, and a router may discard it. Its block is `misaddressed`.
The digest holds the address and the payload, so a link can neither forge such a packet nor make one of a packet for one host. A link or a bridge that loses one is still told.

Going by connection and time needed no digest in the core's findings. But a link could then forge answers beside each real multicast.

The first draft kept its mark by a finding's place, connection and time. A forgery of the same microsecond shared it, and the second test caught that.

**Cost.** A multicast router that drops a packet, and a link that replays one, are doubted and not told. The digests are in no checkpoint, so a copy that is decided across a handoff may be a finding that [names the sender](N4250-frame-for-another-stage.md).

**Test.** `Addresses.N4722_*`. It was seen without the fix on the real programs.
