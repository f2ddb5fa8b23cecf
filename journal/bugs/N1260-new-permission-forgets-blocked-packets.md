# N1260: a blocked packet that leaves twice after a new permission is only doubted

Status: open

Class: CLEAN

**Found by.** A reviewer (a model). Release 207f277 told it as `inject`.

**How it showed.** A NAT that may drop held a packet, was given `reject`, and let the packet out twice 7 and 9 s later. Both exits were `late_or_injected`. Neither was clean.

**Cause.** New permissions take a new core and new ties ([new-keys.md](../new-keys.md)), and neither knows what was blocked before. The cure is to hand both on, as a new key does.

**What is left.** The core now goes on across most permissions (`AChange.N1260_*`). A NAT that is given `reject`, `flush` or `normalize` still gets new ties.

So does one that loses `nat` and `may_drop` together. A tester (a model) saw 30 of its 32 injections only doubted, where 518afbab told all. By reading, that commit accused a held packet that left translated.

**Tried.** Keeping the former ties made the test pass, and accused honest functions in the simulator: [judging-by-time-of-entry.md](../judging-by-time-of-entry.md).

**Test.** `HeldPackets.Open_N1260_OneThatLeavesTwiceAfterANewPermissionIsAnInjection`.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). After a NAT's permissions change, 30 of its 32 injections were only doubted, where an earlier release told all.
Its plan, which is untried: Carry the witness's held packets over a change of permissions by the snapshot that reloads use, and judge each by the permissions under which it entered.
