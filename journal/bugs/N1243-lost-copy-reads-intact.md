# N1243: a copy that a dead tap lost just before a change of key read `intact`

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 1 of 16,000 seeds, 355176027012012. The DPI's inline witness was down from 2.0 to 4.9 s, across a new key at 4.0 s. One of seven copies of a query was sent at 3.4 s, and
died at that witness. Its block was `timing_noise` with contents `intact`. Nobody had tampered with it.

**Cause.** The core did doubt the packet, but under a tag that its block did not have, so the doubt went to the pool's block. The packet was logged under the second of three keys and given to the core under the first.
Two renamings then took its tag to the third. A flag was to keep tags from being renamed while their blocks were open, but knew only of packets given under their own key. Our first guess, the firewall's `may_drop`, was wrong.

**Fix.** The tag by which a packet was dealt into its block is a label that the core hands back and never renames. The flag and the renaming of fates are gone.

**Test.** `Simulations.N1243_VouchForNoCopyThatADeadTapLost`, and `Firewall.N1243_*`.
