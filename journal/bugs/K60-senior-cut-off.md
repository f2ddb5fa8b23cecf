# K60: taps heard of no change while their server's verifier alone was cut off from the ledgers

Status: fixed

**Found by.** The project's own documents admitted it.

**How it showed.** After a new key, the chain's blocks stayed `tap_blind` until the cut was mended.

**Cause.** Taps sync through their server's verifier, and doubted it only at a sign that a chain had moved.

**Fix.** A verifier that subscribes to a log anew is such a sign too. A tap that has heard nothing for 60 s also doubts its senior
unprompted. We wanted 10 s, but in an outage of group 0 that would triple the handshakes while the replicas try to elect.

**Test.** `PullGateTest.ANewSubscriptionToTheSameLogIsASignOfNewSettings` and `Uplink.TapsLeaveACutOffVerifierUnprompted`.

**Cost.** In an outage of over a minute, taps call the replicas themselves until it ends.
