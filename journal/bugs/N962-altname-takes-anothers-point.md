# N962: an interface's alternative name gave one tenant another's point

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A second tenant's chain named the first one's entry by an alternative name, such as udev gives. The first tenant's 2,000 packets read `inject`.
The second was told of 2,000 drops, with the first one's addresses. The cluster was healthy.

**Cause.** The controller and the tap keep two chains off one point by comparing names. Linux gave both names one index, so the second chain's key replaced the first's in the program's map.

**Fix.** Only its primary name finds an interface. A point with another is not watched, and the tap's log and `/healthz` give the name to use.
Comparing indexes in the tap would not do: the controller knows none, and the two chains may be on different taps of one server.

**Test.** `tests/bugs/kernel/altname_takes_anothers_point.py` and `WatcherTest.AnAlternativeNameTakesNoPoint`.

**Cost.** A chain that used an alternative name, and shared it with nobody, is `unverifiable` until its settings give the primary one.
A tester (a model) confirmed this: a lone chain whose exit had such a name read clean before the fix, and all `tap_blind` after it. The changelog tells operators to change the name.
