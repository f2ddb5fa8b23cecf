# V406: A tap device that goes to another tenant while the taps stand still shows that tenant's connections to the first.

Status: fixed
Class: SECURITY

**Found by.** A model that tested ports on the real programs of 0.7.0, and had written none of them. Its figures are not our runs.
The first tenant read 161 to 173 of the second's packets as `drop`.

**Cause.** The program goes by the interface's index, and only the process hears of a new address. It read the ring into the old chain's log, and only then let the device go.

**Rule** (`kernel/address_watch.h`). The tap closes the ring, reads Linux's news, and then reads the ring. If a watched tap device has had another address, that point's records since the last news are told as a lapse, and not given to the chain.
Linux tells of the address before the next guest can run, so no delay of the tap lets a frame through. It holds for ports and names, for a device that comes back or goes meanwhile, for a row that is deleted, in a reload, and when news is lost.

**Wrong guesses.** To hide a point as it is let go is too late, since the keeper may wait for Linux's lock while the ring is read. To hide at any other address in the news hid a new guest's first frames, since the news of a device's birth has a random one.
So an address counts only if the device was up with it, or still has it.

**Cost.** One test of an empty map for each record. The old guest's last frames before the change, if the tap had not read them, are in the lapse too.

**Test.** `PortsTest.V406_*`, and `tests/bugs/cloud/paused_tap_shows_the_next_guest.py`.
