# N5702: An honest function that translates and may drop is accused of packets that it lets go late, if its kernel witness has had trouble.

Status: open
Class: WRONG

**Found by.** A developer (a model), with random stories for [N5100](N5100-count-forgets-what-a-function-blocked.md).

**How it shows.** A NAT blocks 5% of its packets, and lets some go, translated, within 28 s. Two troubles are drawn, of which one kind is that its witness misses up to 500 packets.
It is told of 1 to 5 injections or changes in 7 of 48 runs with a kernel witness. No run with an inline witness or without `nat` had any, of 243.

It is older than that fix, and needs no count. Six of those runs gave the same findings with the witness's new list turned off, and in the three that were read the first came before any count.

**Likely cause,** not traced. The witness cannot tie a packet whose entry it missed, and allows for that only for 4 s. The core recalls such a packet by its name at the tap above, which is not the translated one.

**Not tried.** The core could keep a lapse's count for 33 s at a function that may drop and rewrites.

**Test.** `LateNat.Open_N5702_*`. `LateFirewall.N5100_IsNotAccusedAmidTroubles` runs seeds 1 to 24, and fails in this way with 54, 72, 84, 90, 96, 102 and 270.
