# F47: A function's forged ARP reply or router advertisement that leaves the exit late is never told

Status: fixed

Ended by [no-silent-exemptions.md](../no-silent-exemptions.md). Test: `late_chatter_sometimes_untold.py`. What follows is from before that.

**Found by.** A tester (a model).

**How it showed.** A later link held it for 0.3 s, or a later firewall for 0.12 s.

**Cause.** A function's own chatter is no finding if it goes missing further down. That was decided when it was first listed as missing, and
its late arrival then only closed that record.

**Fix.** `Chatter` remembers each such packet for 33 s, with the ruling that it would get. Any packet that had been missing and leaves the
exit is looked up there. If 65,536 are remembered, the next is told at once, so a flood hides nothing. The test also showed a late packet
being taken for the altered form of a later one; see [K46](K46-held-packet-reads-inject.md).

**What is left.** The first tester's script still fails at times. Behind a firewall that held them for 0.12 s, 11 of 12 forgeries were told in 2 of 5 runs at `e747bdd`, and in 1 of 4 at `f3d8b7f`.
The slow link's were all told. The cause is not traced, and no further fix was tried.

**Test.** `PlayedHops.AFunctionsOwnArpIsAnInjectionHoweverLateItLeaves`, which fails on the old code.
`tests/bugs/verdicts/late_chatter_sometimes_untold.py` is expected to fail: by the moment at which they forge, about a third of its chains miss exactly one.

**Cost.** The checkpoint stays 3 s behind such a packet. The memory is not in the checkpoint, so one that a link holds for longer than that,
across a change of verifier, is not told.
