# N5100: For 33 s after a chain was counted, an injection inside a function that may drop is only doubted if its witness has just begun, or has no room for the names.

Status: open
Class: CLEAN

**Found by.** A developer (a model), in mending [N4150](N4150-count-misses-some-drops.md), of which it is the last row. Its title was then true of every such injection.

**Cause.** Such a function may let go what it blocked up to 33 s before. A count knows those packets, but its checkpoint has no names. So whoever followed it excused all of that function's extra packets for 33 s.

**Mended,** by a developer (a model). The witness [keeps those names](../counting-envelopes-and-old-packets.md), and lists each exit that is none of them. A further count and a core tell those.

| Within 34 s before the injection | Now |
|---|---|
| The witness stalled | It stays sure. Its names do not age in a stall. |
| It missed n packets on the way in | It leaves out n exits, and a core that has heard of the lapse excuses n more. At a function that may cut packets those are 2 n connections each, as in a core. |
| The chain got other settings, or any number of new keys | It stays sure, unless the settings change which packets it logs or what its function may do to them. |
| The function got `may_drop` | It is unsure for 4 s, since nothing was held for longer. |
| A new key, and the function translates many packets | Only the copies of old packets go into the filter. |
| The filter was full, and kept itself so by its own mistakes | It no longer fills. |

**What is left,** with why no system can do better. The packet then reads `late_or_injected`: its block is not clean, and an incident is raised. Links are not affected, nor are drops.

1. *The witness began, or was blind with no count.* Settings that select other packets, move it or change its function's permissions begin it anew. An honest function may have taken any packet just before, and let it go 33 s later, changed as it may.
   That leaves the same logs. It is the limit of [F58](F58-new-key-during-pause.md) and [N387](N387-blocked-packet-after-a-restart.md), which the requirements state.
2. *After such a start or a miss, the function passes over about 23,000 packets/s* (half that if it translates). The witness then becomes sure of a part of the names every 34 s. At 150,000 packets/s all are sure within 390 s.
   Take any packet P that passed in the 33 s after the start. An honest function may have let out an unseen copy of P, and still hold P. So an exit with no entry is honest if it equals any packet of those 33 s, and else it is forged.
   Who never accuses the first, and tells a share 1 - e of the second, answers membership in that set with no false negative. That takes log2(1/e) bits for each packet, which no fixed memory has at every rate.
   The verifier has no more room: it is counted since it is out of time or memory, and a checkpoint is capped. So at some rate any system must excuse. Our cap is 2 MB for a chain, and only the rate is our choice.

**Checked** by a reviewer (a model) that wrote none of it. Both proofs hold. The second shows only that some rate must be excused: 23,000 packets/s is a choice, and more memory would raise it. Each case needs a witness's own trouble and a count together.

**Test.** `CoarseFunctions.N5100_*`, `LateFirewall.*`, `OldPackets.N5100_*`, `OldNames.*`. `OldNames.N5100_NoneIsListedSoonAfterAStartOrALapse` and `OldNames.N5100_ABusyFunctionsWitnessBecomesSureAgain` have both sides of the two limits.

**Reopened** by a review of 144d76e4 (by a model, from reading). It was filed as: limit. 2 MB of names serve 23,000 packets/s, so a faster firewall can inject with only a doubt for 390 s (at 150,000) or far longer, where the brief allows 33 s. One flood supplies both the miss and the count.
Its plan, which is untried: Size the witness's filter of old names by the chain's rate (3 bytes a name, as the core's), and hand a count's names on to the next core.
