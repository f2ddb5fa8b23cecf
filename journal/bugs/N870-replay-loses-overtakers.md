# N870: after a change of verifier, packets that a link let overtake over 4,096 others read as dropped

Status: fixed

**Found by.** A developer (a model), in played stories for [N472](N472-copies-dropped-as-a-replay-begins.md). It was not shown on the real programs.

**How it showed.** At 33,000 packets/s a link passed 1 in 100 at once and held the rest for 200 ms. No two packets were alike. When the verifier restarted, the link was told of 22 drops. Without the restart it had no finding.

**Cause.** A checkpoint lists the arrivals that the runs before it passed over. It looked only 4,096 places back, and a list that was not full was taken for whole.
So the replay threw the earlier ones away as old, and then missed them.

**Fix.** A hop keeps that list from run to run, so it can reach 65,535 places back without reading them again. The checkpoint says whether any were left out, and only a list that is whole lets a replay throw old arrivals away.
A list of 256, at which earlier releases stopped, is not taken for whole. On 1,500 simulated seeds from 31,000,001 every count is as before: none has such a link.

**Test.** `TwoLanes.NorOfAPacketThatOvertookThousands`, `AFullListOfFreeArrivals.CostsNoOtherPacketItsOwn` and `Checkpoint.AListThatAnEarlierReleaseMayHaveCutShortIsNotTakenForWhole`.

**Cost.** While a hop reorders or adds thousands of packets, a checkpoint takes up to about 4 KiB more for it, and each run since the checkpoint up to 8 KiB of memory, where it took 0.5. `memory_mib` counts those.
The format's number stays: the mark for a list that is cut short is a first entry of 0, which names no arrival.
