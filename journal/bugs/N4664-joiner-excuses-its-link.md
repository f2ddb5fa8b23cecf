# N4664: From an instance's listing until its tap is found up, a drop on the link to its stage is only doubted, though the packet was bound for another instance.

Status: fixed
Class: CLEAN

**Found by.** The developer of [P25](P25-lost-follower-blinds-instance.md), and a reviewer (models). A tester (a model) showed it with real traffic as [V912](V912-standby-hides-drops-on-the-way-back.md).
In simulated time, at 20 drops a second, a plain join hid 3, and one whose tap was 0.3 s late hid 9.

**Cause.** No log says which instance a packet was bound for, so the joiner's gap excused every packet that vanished on that link. And a joiner whose tap was down was written off up to the present,
so the excuse lasted until the verifier found it up, up to 1 s after its log began.

**Fix.**

- A packet that passes a kernel tap unlogged, at a function that may not drop, must be extra on the next link. The core now awaits each lone packet that only a joiner's gap has excused (`decide/joiners.h`).
  One that has not turned up after 9 s, the limits of three hops, is told as a `drop` on the link, with the other two hops under `or`. It is a stray, since its block has had its verdict, `tap_blind`.
  If the function changes packets, each extra one on the next link stands for one of them, and the rest are told with no connection.
- For 7 s after its listing, a silent instance is written off only up to 1.5 s ago, so its log is read from its start. After that it is a dead tap like any other ([N3065](N3065-short-cut-writes-off-whole-backlog.md)).

[The decision](../joiners-and-their-drops.md) has the options.

**What it still excuses** are packets that have the logs of honest ones, from 0.1 s before the listing until its log begins:

- If the joiner is an exit or inline, or its function may drop, a packet that went to it leaves no trace, just as a dropped one.
- If its function joins packets, one extra packet below may be any number of them.
- If another tap's gap, or the lapse of an exit's port, touches those three hops, the packet may have passed both unlogged.

Past its caps the core says less, as everywhere: it awaits 1,024 packets on a link, and none that has copies or that a checkpoint of edition 5, a new key or a count has come upon.

**Cost.** A chain is 1.5 s further behind while a joiner's tap is down, for 7 s at most. The taps keep runs for 9 s while a packet is awaited. A chain with no joiner pays nothing for each packet.

**Test.** `AnInstanceThatJoins.N4664_*`. The one that checks for false accusations passes either way.

**Reviewed.** A second model found these cases sound for single packets, and one more: an instance that is listed again ([N8092](N8092-rejoiner-hides-drops.md)).
