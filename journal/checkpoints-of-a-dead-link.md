# Checkpoints of a dead link

**The problem.** A dead link holds each packet for 3 s, at every point above it too. At 30,000 packets/s that is 90,000 packets of 20 to 30 bytes, in each checkpoint, and each batch with a finding takes one.
Above 65,536 the core was left out, and a move lost 3 s of deeds on all hops ([V1101](bugs/V1101-move-in-an-outage-hides-deeds.md)).

| Option | Why not |
|---|---|
| Four times the room. A tester (a model) tried it; these are its figures. | It moves the limit, and sent the ledger 41 MB for 1. |
| Keep the last small core, with counts of what was told since | An outage has no end, and the taps' logs have. |
| Save no core, and count the backlog | Changes on the other hops would read as drops, and every block is lost for 4 s more. |
| Save no core, read 7 s again, and leave out what was told | What was told is known by counts and rough times. By our reckoning up to a tick of drops, 1,500 here, would be lost at the seam. A firewall's blocked names would go too. |
| Save the entries' places in the logs | The hops above hold each packet too, under other names behind a NAT. It needs a second way of reading the logs. |
| **Save the entries by their number** | Chosen. Only it was built. |

**The rule.** A hop is *crowded* if it owes over 2,048 packets that have waited 200 ms, or holds much of over 65,536. A checkpoint then gives up those packets' fates, puts their names into a filter, and keeps their number (`decide::Unnamed`).
For the next owner each exit that may be one of them pays one off. What is left at their limit is a counted `drop`. Extra packets of their connections that were waiting to be told are counted too, and make as many a `modify`.
The live core loses nothing, so with no move every drop still has its block and connection.

The checkpoint of a dead link under 30,000 packets/s with three functions is under 400 KiB in the simulator, of which 128 KiB are the filter. Its time still grows with the 3 s of traffic, since it copies the hops to thin them.

**What the random histories found.** We played the core's 10,000 histories with every waiting entry saved so. The first form failed 208 of them, apart from a fault of the harness.

| It did | Now |
|---|---|
| Vouched for a lost copy by its unnamed twin's exit | An exit that is in the filter vouches for nothing. |
| Kept a debt for each stream, and paid the wrong one first, so an honest slow hop was accused | All debts of a hop are one pool, and the earliest limit is paid first. |
| Counted a change twice, if its extra half stayed named | As many drops are sequels as there are extra packets that may fit them. |

**A filter's mistakes must hide no drop.** Half of 30,000 packets/s lost leaves 45,000 exits in 3 s, of which the filter mistakes some. Each would pay off a real drop. So an exit that took an entry of its own moves one debt to that entry's limit, and only a second copy ends it.
With that the simulated outages are told to the packet. The price is that a stream may have one drop let off.

**What is forgotten now goes by hop.** One time for the whole chain made a dead last link's drops sequels, because of forgotten changes on the first.

**Wrong guess.** We first called a hop crowded by all that it listed. A dense honest stream lists tens of thousands of copies that it does not owe, and its replays were then excused for good.
