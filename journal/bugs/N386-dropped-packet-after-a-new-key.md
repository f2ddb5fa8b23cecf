# N386: a packet that is held for over 3 s past a change of settings can read `inject`

Status: fixed

Ended by [new-keys.md](../new-keys.md). Test: `HeldPackets.N386_*`. It still takes a gap to change a path or a permission. What follows is from before that.

**Found by.** The tester (a model) who found [N385](N385-late-packet-after-a-new-key.md). A developer (a model) found the translated case, in the simulator,
and a later tester on the real programs (`tests/bugs/verdicts/held_packet_still_reads_inject.py --nat`).

**How it showed.** A link, or a function without `may_drop`, holds a packet for 8 s, and the key changes meanwhile. It is told as a `drop`, and again as an `inject`, against V11. A NAT with `may_drop`
that translates such a packet gets an `inject`, where it would have had no finding. A hop that keeps to the limit of 3 s is not affected.

**Cause.** The verifier knows the dropped packet by a digest under the old key, and the tap below logs it under the new one. That tap never saw it, so it has nothing to look for.
A NAT's witness did see it, but its translations end with the log.

**Fix.** In part. A NAT with `may_drop` is mended: its witness keeps its ties through a change of settings ([N442](N442-late-error-after-a-new-key.md)), and they excuse each packet once.

For a link, or a function without `may_drop`, two fixes were weighed, and not built. The verifier could carry over the number of drops, as `ForgottenDrops` does, but on a lossy link
that would leave as many injections untold after each change. Each tap could log every packet under both keys for 30 s. That is exact, and changes the taps' protocol.

No fix in the verifier alone can be exact. Compare a link that holds the packet with one that drops it and later forges another of that connection and length. Neither tap has the first one's digest under the new key,
so the two leave logs that cannot be told apart, and whatever spares the first hides the second.

**Test.** `HeldPackets.OneThatIsTranslatedIsNoInjectionAfterANewKey` and `tests/bugs/verdicts/held_packet_still_reads_inject.py --nat`. `HeldPackets.Open_N386_*` shows what is left.

**Cost.** None.
