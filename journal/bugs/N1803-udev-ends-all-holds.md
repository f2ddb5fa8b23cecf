# N1803: on a host with udev, the tagger held nothing at a `tx` point

Status: fixed
Class: CAUTIOUS

**Found by.** `make test-package`, the only test that runs under systemd. No container has udev, and neither has the machine of `make test-kernel`.

**How it showed.** Every block read `timing_noise`, with its contents intact, while `status` was healthy.

**Wrong guesses.** The emulator's jitter, and the unit's few capabilities. The tagger's counter showed that it had held no packet at all.

**Cause.** udev gives each new bridge a lasting address. Linux then works out the bridge's carrier, and one with no ports has none. The hold devices on it lose theirs too, and take no plug.

**Fix.** The hub has one port, which drops all that it gets. A device without a carrier counts as broken, so it is replaced or reported.
Setting the address ourselves loses the carrier in the same way. A `dummy` device would be simpler, but not every kernel has it.

**Test.** `HarmedGatesTest.N1803_*`, and `make test-package`.
