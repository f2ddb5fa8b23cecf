# N8042: An instance that is taken away within 3 s of its listing hides up to 3 s of the next link's injections and changes.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 144d76e4: about 840 of 6,000 injections got no finding. These are not our own runs. In simulated time we saw 435 of 2,400, and 634 behind a firewall.

**Cause.** Behind a blind instance, the link below excuses only the packets that were seen on their way to it. The second change takes the core through a checkpoint, in which many findings leave little room for that list.
A list that was cut short made the instance opaque, so any packet may have passed it. The tester had guessed at the filter of the link above, which was not it.

The test showed a second cause, which needs no second change. A function that may drop can let out what it held before its witness began. So a joiner of such a function excused any extra packet on the next link for 3 s.

**Fix.** The names that the list has no room for go into a filter, as those of blocked packets do. And a joiner can hold none of the chain's packets but those of another instance that has moved,
so the link below asks whether any instance of the function may have had the packet.

**Cost.** 3 bytes a name in a checkpoint, within the filters' share. A filter mistakes about 1 in 20,000. Under edition 5 a checkpoint holds neither, and excuses as it did.

**Test.** `AnInstanceThatJoins.N8042_*` fails without either half. `tests/bugs/operator/leaving_instance_hides_injections.py` is the tester's script. It told all 6,000 in six runs and in its control, and 5,981 in one, at a load of 150 on 32 cores.
We did not keep that run's verdicts, so we do not know what excused the 19. It has no mark.
