# N6501: Above about 2.2 million packets/s on one chain, a firewall in the kernel can inject with no finding until its witness is sure of all names.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model). It is what the fix of [N6500](N6500-filters-stay-full.md) left. The rate was worked out from the filters' room.

**Cause.** As there: the core's 64 filters had a fixed room. Once they fail it recalls all that passes, so they fail again.

**Fix,** by another developer (a model). From the ninth on, each filter has room for an eighth of the names that the others hold, with no cap. They then hold over 5,000 lists, or 1,700 million names, which is 33 s of 50 million packets/s.
No core takes in so many: at its floor of 70 ns it does 14 million. A name takes 3 bytes, so a million packets/s take 100 MB for the first minute, where the manual asks for 2 GiB for each 300,000.

| Names in the first 33 s, in lists | As packets/s | Told of 10 forgeries at 110 s, before | After |
|---|---|---|---|
| 200 | 1.8 million | 10 | 10 |
| 600 | 5.5 million | Fewer | 10 |
| 1,700 | 15 million, which is 10 Gbit/s of the smallest frames | Fewer | 10 |

These runs have lists of 1,024 names in place of 300,000.

**Not chosen.** The core could recall a part of the names at a time, as the witness does. That takes a state for each part, in the checkpoint too, and leaves most forgeries untold for minutes. It would only save memory at rates that no core reaches.

**Meanwhile.** In a firewall's first 33 s a forgery is only doubted ([F58](F58-new-key-during-pause.md)). It is counted in a `late_or_injected` stray, and its connection's block of that time has the same reason.
Writing a test of that showed a flaw. The forgery is dated by its run, to within 250 ms, and only the later of two blocks in that time was doubted, so the true one could read clean. Now both are.

**What no fixed memory can do.** The filters count in the tenant's share of `memory_mib`. A chain that outgrows that is counted: its blocks are `tap_blind`, and its witness's list of 2 MB stands in. That is the second limit of [N5100](N5100-count-forgets-what-a-function-blocked.md), and this entry adds none.
Its proof, in short: let S be the n packets that pass in the 33 s after a start. For any P in S, an honest function may have let out an older copy of P and still hold P, so a later exit of P must not be accused. An exit outside S is forged.
A verifier that never accuses the first kind, and tells all but a share e of the second, answers membership in S with no false negative. That takes n log2(1/e) bits, and n grows with the rate.

**Test.** `BusyFirewall.N6501_*` has the second row, and failed without the fix. So did `NewFirewall.N6501_*`.
