# N4692: A frame that reaches a new port before its tap does makes about a second of the whole chain `tap_blind`.

Status: open
Class: CAUTIOUS

**Found by.** `bench cloud`.

**How it showed.** Its first version delivered to a migration's new device as soon as that was up. In 20 s with 11 migrations, 30% of all packets read `tap_blind` at an exit, also those of other guests and of the other direction.
With 0.1 to 0.5 s before the switch uses a device, that was 1.6% of 40 s, all of it at the reload. On cores that other work saturated, taggers lost the same race to guests that spoke after that time.

**Cause, by reading.** `Watcher::tell_births` makes a doubt of the whole side, and bounds it by the bytes, as if one frame of 1,400 bytes were 1,358 merged packets. The doubt names no port, so it falls on every block of its time.

**Until then.** `port wait` before the guest starts or the switch is bound avoids it.

**Plan.** Let the doubt carry the port's addresses and direction.
