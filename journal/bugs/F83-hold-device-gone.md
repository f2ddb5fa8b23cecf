# F83: Deleting a kernel tagger's hold device loses the frames in it.

Status: limit

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** No block was clean again, and `/healthz` said ok.

**Cause.** The device was made once, and never looked at.

**Fix.** At each change to an interface or filter, the tagger checks that the device is there, is up and has its filter, and otherwise makes another. It tries
at most once a second, and `/healthz` fails meanwhile.

**Test.** `GatesTest.AHoldDeviceThatIsDeletedOrChangedIsReplaced` and `AHoldDeviceThatCannotBeReplacedIsTrouble` fail on `9bb1a7a`. The tester's script now
reads 96% clean.

**Cost.** What was held when the device went may be lost, and is told as such.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `HarmedGatesTest` stands in the place of its library tests.

**What is left is a limit.** This entry was "if a tagger's hold device was deleted or set down, coverage stopped and all read healthy", which is fixed. The title now has what remains. Only root on that machine can do so, and the frames are in the device so that a killed tagger loses none. [The manual](../../docs/reference/holding.md) says to leave those devices alone.
A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
