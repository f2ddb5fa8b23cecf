# N2762: While its verifier is paused, a nearly idle tap says that it is overloaded and sheds its chain, so drops go untold.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a, trying the fix of H901.

**How it showed.** The manual excuses "Only packets that a server had no time to watch". A chain carried 40,000 packets a second, and its verifier was paused for 12 s.
In 4 of 5 runs the witness or exit shed it, at 3% of a core, and 18 to 23 of 36 drops were told. With no pause, all 36 were. With repeated short pauses it showed in 5 of 5, with 2 to 21 of 72 told.
With no pause and 60,000 packets of junk a second, a witness shed in 3 of 6 runs, at about a tenth of a core. It is no regression: d532ee2e shed in its one run.

**Cause.** Only read, though the witness was seen to sleep just before it shed. A witness or exit reads its ring when it is asked, or when the ring fills. `TapPump::drain_ring` lets the shedder look after the first batch,
when the lag is as long as the tap has slept. So a sleep that is longer than the last reads as a growing backlog.

**Test.** `tests/finds/plane/idle_tap_sheds_chain.py`.
