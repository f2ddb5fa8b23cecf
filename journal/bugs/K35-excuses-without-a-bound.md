# K35: one packet that a kernel witness missed at a function with `nat` or `normalize` excused everything there for that time

Status: fixed

**Found by.** The project's own manual, which stated it as a limit.

**How it showed.** One miss at such a function made the witness blind, so the function and the links on both sides could do anything meanwhile.

**Cause.** A missed packet has no tie. One that is cut or joined can account for as many packets as it has bytes. And with a count, the simulator's
audit called some finding wrong in 23 of 48 runs, which nobody had traced.

**Fix.** The witness counts its misses, as at any function. The count holds for both links, and for a function with `nat`. At a function with
`normalize`, all that one packet can account for is of its own connection. That has up to four tags: before and after the function, with ports and
as fragments. So each miss excuses any number of packets of four tags there (`src/verify/missed_parts.h`).

We traced the wrong findings. None came without a deed, and no harmed block was clean.

| What the audit saw | Cause | Now |
|---|---|---|
| A `modify` on the link after the NAT was told as a `drop` and an `inject` | The altered packet took the excuse of one that had left unlogged | The two are paired, as after a tagger |
| A `reroute` was named after an untouched connection | A refund had made room, so the packets that had been paid for were not counted among the candidates | It has no name |
| A way round the NAT was told as two or three findings | It takes the excuses of both sides | [N162](N162-reroute-round-a-nat-told-twice.md) |
| A deed on a missed packet is named by its translated connection | That packet has no tie | [F113](F113-late-replay-behind-nat.md) |

In 144 runs with 0.1% or 1% missed at every watcher, and 0.2% tampered, 3,985 of 4,096 deeds were told, and the rest were excused. Eight runs had a
deed told twice, and none did when ways round were left out. The 144 runs without tampering had no finding. These runs were before F113's change.

**Test.** `MissAtAWitness.*`, the two `AWitnessThatMissesPackets` tests of `SeededPermissions`,
`Translating.TheNatsOwnMissesAccuseNobodyAndHideFewDeeds` and `WatcherTest.AMissedPacketExcusesAsManyAsTheFunctionMayMakeOfIt`.
That one and `lab/netns/watched.sh` expected blindness, and now expect a count.

**Cost.** A replay does not know which connections a miss has excused, so it may excuse as many again. With `may_drop`, every packet that the
function was missing then is of unknown contents, as at any function.
