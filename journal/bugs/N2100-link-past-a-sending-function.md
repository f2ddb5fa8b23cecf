# N2100: On the way back, a plain link that goes past a routed, selective function may lower the TTL and set Ethernet addresses, if that function may send or rewrite packets.

Status: open
Class: CLEAN

**Found by.** A developer (a model), while fixing N2300. It is what is left of H214, and was not run on the real programs.

**Cause.** Both ends of a link must decide alike whether its Ethernet addresses count. The lower tap goes by the packet alone, and cannot see whether the routed function made it.
With `reject`, the same holds for ICMP and resets. Taking them all as plain accused an honest router (N2300).

**A way to mend it.** The lower tap could log both envelopes, and the core choose by the packet's entry. That needs room in the log: sharing the keyed bits would leave odds far worse than 2^-32. It was not tried.

**Test.** `Answers.Open_N2100_*`.
