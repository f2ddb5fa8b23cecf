# N4692: A frame that passes a new port while its tap attaches makes seconds of the whole chain `tap_blind`.

Status: fixed
Class: CAUTIOUS

**Found by.** `bench cloud`.

**How it showed.** Its first version delivered to a migration's new device as soon as that was up. In 20 s with 11 migrations, 30% of all packets read `tap_blind`.
With 0.1 to 0.5 s before the switch uses a device, taps still lost the race on a busy machine: 8% of all packets in one run of five minutes.

**Cause.** A program in tcx runs as soon as it is attached, but Linux returns only after a grace period, and a tagger attaches two. The tap filled its map after that, and then doubted every frame that the link had counted.

**Rule.** The map is filled first, and the program counts from its first frame. There is no lapse if its counts of frames and bytes equal the link's.

**What is left** is [N5303](N5303-a-missed-frame-doubts-the-whole-side.md).

**Test.** `PortsTest.N4692_*`, and `bench cloud`.
