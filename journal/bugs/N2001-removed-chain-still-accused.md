# N2001: A removed kernel chain is judged for 10 s more, so taking its traffic off the functions raises a critical incident of tampering.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** chains.md says that `chain remove` ends the chain, that "taps in the kernel only stop watching it", and that a change may be relied on after 2 s.
2.2 s after the command has succeeded, the operator steers the traffic straight from the entry to the exit. The tenant gets 727 to 744 `inject` findings and a `critical` incident, all on packets that were sent after the removal.
It showed in 3 runs of 3, and not if the traffic stops first (1 run).

If nothing is rewired and traffic goes on, there is no finding. But the chain's last blocks, and strays that count all the packets of those 10 s, read `tap_blind` at a tagger that had no trouble (4 runs of 4, each beside another fault).

**Cause.** `Tap::set_chain` stops only the tagger's log, with a lapse `kRemoved`. Witnesses and the exit log on until the chain is closed. `Gaps::add` takes that lapse for a blind tagger,
which excuses only the first link, and nothing keeps the core from judging the other hops. Packets that entered before the removal do need those logs. An extra packet that is none of them is no longer the chain's.

**Fix.** Once all taggers have said that the chain is removed, only their own packets are judged. What the other taps see later gets no finding and no stray. The last block, and what passed at that very moment, may read `settings_changed`.

**Test.** `AChange.N2001_N2049_*`. It failed without the fix. The tester's script passed on the real programs with the fix.
