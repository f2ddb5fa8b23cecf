# F83: if a tagger's hold device was deleted or set down, coverage stopped and all read healthy

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** No block was clean again, and `/healthz` said ok.

**Cause.** The device was made once, and never looked at.

**Fix.** At each change to an interface or filter, the tagger checks that the device is there, is up and has its filter, and otherwise makes another. It tries
at most once a second, and `/healthz` fails meanwhile.

**Test.** `GatesTest.AHoldDeviceThatIsDeletedOrChangedIsReplaced` and `AHoldDeviceThatCannotBeReplacedIsTrouble` fail on `9bb1a7a`. The tester's script now
reads 96% clean.

**Cost.** What was held when the device went may be lost, and is told as such.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `HarmedGatesTest` stands in the place of its library tests.
