# N2762: While its verifier is paused, a nearly idle tap says that it is overloaded and sheds its chain, so drops go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a, trying the fix of H901.

**How it showed.** The manual excuses "Only packets that a server had no time to watch". A chain carried 40,000 packets a second, and its verifier was paused for 12 s.
In 4 of 5 runs the witness or exit shed it, at 3% of a core, and 18 to 23 of 36 drops were told. With no pause, all 36 were. With repeated short pauses it showed in 5 of 5, with 2 to 21 of 72 told.
With no pause and 60,000 packets of junk a second, a witness shed in 3 of 6 runs, at about a tenth of a core. It is no regression: d532ee2e shed in its one run.

**Cause.** A witness or exit reads its ring when it is asked, or when the ring fills. `TapPump::drain_ring` lets the shedder look after the first batch,
when the lag is as long as the tap has slept. So a sleep that is longer than the last reads as a growing backlog.

**Fix.** A tap that has emptied its ring since the shedder last looked has no lag. We rejected counting the lag from the tap's waking: after a pause that grows while the backlog shrinks.

**Test.** `WatchedPumpTest.N2762_*`, which failed without the fix. In two runs of the tester's script no tap shed. One told all 72 drops.
The other shared its cores with two more clusters and told 15, which was not traced. The script pauses the verifier for 92% of the time, so it may truly have had too little.

**Cost.** A tap may see a flood one look later, which is 67 ms.
