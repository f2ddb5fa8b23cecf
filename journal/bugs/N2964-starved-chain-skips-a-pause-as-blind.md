# N2964: On a server that leaves its verifier under a tenth of a core, a witness's pause under a bulk transfer can cost the chain 30 s as `tap_blind` at every tap.

Status: open
Class: CAUTIOUS

**Found by.** `KernelTapsInNamespaces`, in one run of CI on a machine with a load of 75. A developer (a model) traced it.

**How it showed.** "Waited a minute for a verdict on every packet". With eight copies of `lab/netns/watched.sh` on two cores, all eight failed so at the first overflow, and so did all eight on 518afbab.
Records at all five taps covered the time, so nothing was vouched for.

**Cause.** The verifier logged "cannot catch up", and skipped its backlog. Two things led to that.

1. Each packet that the witness had missed left a half, which waits about 3 s to be excused. In each tick of 50 ms the teller looked each of 45,000 up in a tree over a dozen times.
   `count_flood` also listed every packet inside the chain, though a gap could pay for all its strangers. So 60,000 packets took 4.4 to 5.6 s of a core, where the trial of a backlog lasts 10 s.
2. The trial went by time alone. A burst of 3.5 s that took longer than that to decide looked like a load that would never be worked off, though 300 packets a second followed it.

**Mended in part.** Halves are found by hash, and `count_flood` stops early. Neither changes a result. The same overflow now takes about 2 s of a core, spread over many functions.
And a trial is passed if it has halved the packets that wait, once the logs are read to the present.

| Copies of the script on two cores, on a busy machine | Passed before | Now |
|---|---|---|
| 4 | 1 of 4 | 4 of 4, with the first change alone |
| 6 | Not run | 4 of 6 |
| 8 | 0 of 8 | 1 of 8. The others skipped after 30 s, and not 20. |

**Cost.** About 50 bytes for each half. A backlog that is skipped in the end may first get further trials, each of which must halve it.

**What failed.** Our first guess was that the side threads got no turn. They ran all the time. `Recovery::backlog()` is no measure of what waits: it rose while the chain gained, since it counts rebuilt packets.

**Left.** With eight copies the verifier had about a tenth of a core, and its second trial fell in the gap's last ticks, where few packets wait and each tick is dear.
Some limit must stay: without one a chain that never catches up gets no verdict again ([K58](K58-flood-and-tagger-crash.md)). Side threads of ordinary priority would get three times the CPU on such a server.
That was not tried, since a flood's steps would then compete with other tenants' light chains.

**Tests.** `Flood.N2964_*` and `CatchUp.GoesOnAfterABurst*` failed without the new rule. No test checks the CPU time. `Flood.Open_N2964_*` shows what is left.

A link now [parks](../packets-that-some-taps-log.md) what a tap does not log, so those packets leave no halves. The script was not run again on a starved server, and the open test, whose steps take a fixed time, cannot show it.
