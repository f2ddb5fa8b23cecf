# N2100: On the way back, a plain link that goes past a routed, selective function may lower the TTL and set Ethernet addresses, if that function may send or rewrite packets.

Status: open
Class: CLEAN

**Found by.** A developer (a model), while fixing N2300. It is what is left of H214, and was not run on the real programs.

**Cause.** Both ends of a link must decide alike whether its Ethernet addresses count. The lower tap goes by the packet alone, and cannot see whether the routed function made it.
With `reject`, the same holds for ICMP and resets. Taking them all as plain accused an honest router (N2300).

**A way to mend it.** The lower tap could log both envelopes, and the core choose by the packet's entry. That needs room in the log: sharing the keyed bits would leave odds far worse than 2^-32. It was not tried.

**Test.** `Answers.Open_N2100_*`.

**A way that needs no room,** by a second developer (a model), not built. A link has few different headers. So the lower tap can log the plain envelope, and give each run a short table from plain keyed bits to routed ones, as it gives aliases.
The routed function's witness logs the routed envelope, and all other senders the plain one. The core tries an exit's second envelope only if no class has its first. Both keep all their bits.
It needs `is_routed_for` to say which packets are in doubt, a field in the run and in `decide::Sighting`, and the table under the former key too.
