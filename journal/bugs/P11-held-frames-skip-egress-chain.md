# P11: Held frames skipped the next interface's nftables egress chain.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs. The figures are the tester's.

**How it showed.** Of 1,200 packets that an egress chain should have blocked, 157 to 225 got out.

**Cause.** A frame held at `rx` waits at an `ifb` device, which marks it to skip the next egress chain. No program can clear that mark. With `ifb` alone, and no ChainWitness, 200 of 200 got out.

**Rule.** No received frame is held while any interface of the network namespace has an egress chain, and `status` says so. Nothing tells which interface the frame will meet, so all count.
Other namespaces do not: by Linux's source, the interface that receives the frame there clears the mark.

**Cost.** One such chain stops all `rx` holds of its namespace. The usual input, forward and output chains stop none (`FirewalledTest`). [Harmless holds](../harmless-holds.md) has the cost of looking, and [K83](K83-held-frames-seen-twice.md) has chains that are added during a spell.

**Test.** `ReceivedEvasionTest.P11_*`.
