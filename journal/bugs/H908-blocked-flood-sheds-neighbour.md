# H908: A flood that grows slowly can get a neighbour shed that is over half as busy, and its drops then go untold.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. All before the fix is from its report, and is not our own run.

**Promise.** docs/operations.md, Overload: it sheds "those of the busiest tenant first", and only "A tenant's own flood can so hide what is done to its chains". Promises 4 and 9.

**What happens.** The verifier has one core. Tenant b sends 180,000 packets/s. Tenant a gets 1.5 million a second, which its firewalls block, as firewalls do.
The verifier sheds b for 28 s, and none of b's 15 drops is told.

**Cause.** `OwnedChain::load` (verify/owned_chain.cc) counts only the exit's sightings and the exit's lapses. What a function blocks or a link drops costs the verifier most, and counts as no load.
So `Shedder::cut` takes b for the busiest tenant.

**Runs.** 2 of 2, and the control, with a tiny flood, passed. With b at 120,000 it showed in 2 of 3, and in 0 of 2 when a's firewalls passed the same flood.
With b at 250,000 it was shed whether they passed it or not, and once with the tiny flood too, while two other runs shared the cores. 207f277 was not run.

**Fix.** A verifier ranks tenants by the time that their chains need, and spares one that is under half as busy as the busiest. A chain that is shed, or just back, waits while a watched one is short of time.
A tap had the same mistake: it counted only what entered a function, so a function's own flood was nobody's load. [The attempts](../who-pays-for-a-flood.md).

**Test.** `VerifierShedding.H908_*` and `WatcherTest.H908_*`. The tester's script then told all 15 drops in two runs. In the second b lost nothing. In the first, b's own witness ran short of CPU after the last drop, as other work began on the machine, and b lost 20 s. A third, with the final shedder, told all 15, but b read `tap_overflow` for 6 s, which was not traced.
The `VerifierShedding` tests fail on the old shedder. The others were not run without the fix.

**Cost.** A second flood, of under half the first, is shed up to 5 s later. Together with the other fixes of floods, [`bench overload` got worse](../who-pays-for-a-flood.md#a-lasting-overload).

**Left.** It was found with the neighbour's drops untold. They are mostly told now.

Three later runs on a full machine gave b all 15 drops and no `tap_overflow` twice. In the third only the verifier said that it was overloaded, b read `tap_overflow` for 27 s, and **none of its drops was told**. Whether b alone had room then is not known.
`Shedding.H908_ABusyNeighbourThatThereWasRoomForIsNotShed` showed one way on a model: a cut that goes past the flooding tenant takes a neighbour that is over half as busy.

**A second fix.** If the busiest tenant's load [has risen](../who-pays-for-a-flood.md#a-usual-rate), a tenant that sends no more than usual is spared, for 5 s. That test failed before and passes.
The tester's script then told all 15 drops, with no `tap_overflow` for b, in two runs of two at a load of 80 to 95. It was found as a blocked flood that got a smaller tenant shed.

**Still left.** A flood that takes many seconds to grow counts as usual, and the cut then goes on to the neighbour as before. `Shedding.H908_*` shows that on a model. It has not been seen on the real programs.

**The last fix.** A verifier no longer sheds, so the `VerifierShedding` tests went. A neighbour that is short of time is [counted](../coarse-counting.md), and its drops are told.
A tap cuts to half of what it seemed able to watch, and that margin took the neighbour. Now only the busiest tenant gives the margin. `Shedding.H908_NorIsItIfTheFloodGrowsSlowly` failed before.
