# N241: a kernel tap could send copies of its chains' frames to another interface that took the index of its own device

Status: fixed

**Found by.** A developer (a model), reviewing the change that brought the `cwcut` device. A tester (a model) found it too, behind a killed exit.

**How it showed.** In the test below, a veth that was made with the deleted device's index sent a chain's merged TCP frame.

**Cause.** The program knew its devices by index, and outlives a killed process, whose devices go. Linux does not give an index out again soon, but an interface that moves in from another namespace keeps its own.
The hold device had the same flaw, for the moment between its deletion and the next drain.

**Fix.** The program finds all three devices in a device map, from which Linux removes one that goes. Each has its filter before it is put there.

**Test.** `CuttingTest.NoCopyGoesToADeviceThatTakesTheIndexOfTheTaps` failed before. In the tester's script the stranger now gets nothing.

**Cost.** One map look-up for each copy.
