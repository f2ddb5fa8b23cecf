# F84: a killed tap's filter stayed if it came back with no chain in the kernel

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** After a restart with an empty disk, the filter stayed for good.

**Cause.** Old filters were removed when the program was loaded, which needs a chain.

**Fix.** They are removed when the tap starts.

**Test.** `WatcherTest.RemovesWhatADeadProcessLeftAndItsOwnAtTheEnd` fails on `9bb1a7a`. The tester's script finds no filter.

**Cost.** Two netlink calls for each interface when any tap starts.
