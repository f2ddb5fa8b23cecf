# N5402: From Linux 6.4, a frame held at the loopback's `tx` skips the loopback's generic XDP program.

Status: fixed
Class: SECURITY

**Found by.** A reviewer (a model), by asking of [K83](K83-held-frames-seen-twice.md)'s walk which devices receive what they send. Frames then passed a program that drops all.

**Cause.** The loopback has no kind, so it passed for a card, behind which there is no such program.

**Fix.** It counts as its own peer.

**Test.** `LoopbackEvasionTest.N5402_*`, which failed without the fix.
