# H907: A chain that leaves its verifier little time to spare can be shed again and again after one burst, and its drops go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. All before the fix is from its report, and is not our own run.

**Promise.** docs/operations.md, Overload: a server sheds when it "gets more packets than it can watch", and a chain "comes back when there seems to be room".

**What happens.** A chain of three functions carries 300,000 packets/s, all clean, for under half a core of its verifier. One burst of 1 s gets it shed.
From then on it comes back for about 1.2 s in every 9, and is shed again. That was still so a minute later, when the run ended. None of 15 drops made from 40 s after the burst was told.
A neighbour's flood can start it too: in one run a chain of 250,000 packets/s was still in this cycle 13 s after the other tenant's flood had ended.

**Cause,** from reading. Shedding is a gap. `Sieve::sift` (decide/sieve.cc) sifts nothing until `Counter::troubled_until`, the end of that gap's shadow, so the first second back is counted packet by packet, at several times the cost.
`Shedder::look` (tap/shedder.cc) sees the lag grow within that second, and sheds again, which makes the next gap.

**Runs.** 2 of 2 that reached the burst, and the control passed once. **The script is not reliable.** In five later runs, at 180,000 to 300,000 packets/s, the steady load was not wholly watched even before the burst, so they exited 2.
The three of them that printed why had been shed. In a sixth, a control at 180,000, the chain was shed with no burst and lost all 15 drops, though it had needed 29% of a core. So something smaller can start it; what did was not traced.
207f277 was not shed in one run, but told 1,895 drops in all for the 15, which was not traced.

**Fix.** We measured the shadow at about seven times the usual cost. A busy chain is now sifted there, and may lose 5 s there before it is judged. A backlog from before a cut, or from a burst that is over, causes no cut.
What started the cycle with no burst was a stall of half a second, so a chain that keeps no other waiting may now be 1.5 s behind. None of this patience holds while another chain is shed. [The attempts](../who-pays-for-a-flood.md).

**Test.** `VerifierShedding.H907_*`. `BusyShadow.H907_*` check that sifting there accuses nobody falsely. Our machine was too loaded for the tester's 300,000 packets/s, so we ran its script at 180,000, with the drops 25 s after the burst.
That told 6 of 15 with half the fix, and 15 with all of it. The burst itself still cost 26 s of coverage ([K56](K56-overload-collapses.md)).
The `VerifierShedding` tests fail on the old shedder. The others were not run without the fix.

**Cost.** A lone tenant's verdicts get later before it is shed. A busy chain's shadow lasts its full 3 s, and an unlogged packet that comes out in it stops vouching up to a second later than it did.

**Reopened.** A developer (a model) ran the script five times at its full 300,000 packets/s, while other work filled the machine. The steady load took 43 to 61% of a core.
Three runs told all 15 drops. The one at 61% was still being shed every 20 s, and told 11. One told none ([N2925](N2925-verdicts-stop-after-a-burst.md)).
Such a chain loses more than the allowed 5 s in its shadow, on a model at least: `VerifierShedding.H907_SoItDoesIfItTakesMostOfACore`. A cheaper shadow was not tried.

**A second fix.** A chain that is near the rate that it kept up with before may now lose 15 s there, also after a skip. That test failed before and passes. The one of a skip was not run without the fix. [The options](../who-pays-for-a-flood.md#a-usual-rate).
Three runs at 300,000 packets/s, on five cores of a machine whose load was about 60, told 15, 15 and 10 drops.

**Left.** In the run that told 10, the verifier got 0.6 of a core for a load that takes 0.43. A backlog costs more than that, so it never gained, and was shed 35 s later.
With cores to spare it was current 12 s after the burst. `VerifierShedding.H907_*` shows that on a model.

**The last fix.** A verifier no longer sheds, so there is no such cycle, and the `VerifierShedding` tests went with that code. A chain that stays behind is [counted](../coarse-counting.md), and its drops are told.
The tests are `ShedChain.H907_*`, whose first form asserted the shedding, and `Coarse.H907_*`. The second was not run on the old code, which skips there. What a count cannot prove is [N4150](N4150-count-misses-some-drops.md).
