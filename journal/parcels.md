# Tying a merged frame once

**The problem.** Through a function with `nat`, `normalize` and `reject`, TCP read clean at 1 Gbit/s and not at 5 ([U36](bugs/U36-bulk-traffic-first-seconds-overflow.md)).
At 5 Gbit/s a witness has 2.2 µs for a segment, and [took 5.6](making-rings-out-of-the-way.md). A developer (a model) did this.

## Where the time went

A throwaway program gave one witness frames of 44 segments, eight of them inside at a time, and an acknowledgement for each. It ran on one core of a machine at a load of about 90.
A segment cost 3.4 µs, against 0.5 at a witness with no permissions in the same chain. A quarter was hashing: each segment was written out, summed and hashed three times on each side. Nothing else had over 6%.
Searching, families and translations are some forty small functions, each run for every segment.

## Options

| Option | Outcome |
|---|---|
| Hash each segment twice and not three times, and connections more cheaply | About 2.3 µs, by the profile. That is not enough. Not built. |
| Hold a merged frame as one packet of the `Interior` | Every rule about pieces, answers and lookalikes would need a second form. Not built. |
| Give the `Interior` a frame's first and last segments, and keep the rest aside | A connection's packets would be out of order there, and a long quote runs on from one to the next. Not built. |
| **Keep the whole frame aside, and give the `Interior` its first segment as that leaves** | Built. The `Interior` still judges the translation, the offsets and the permissions. |

| ns a packet, one run each | Before | After |
|---|---|---|
| `nat`, `normalize`, `reject` | 3,620 | **935** |
| `reject` | 2,905 | **773** |
| None, which is the floor | 537 | 624 |

**On the real programs it was not enough.** [5 Gbit/s still read 0% clean](bugs/U36-bulk-traffic-first-seconds-overflow.md), with parcels and without. That program's frames are in the cache, and a ring's are not. No rate between 1 and 5 Gbit/s was tried on a quiet machine.

## Digests in a chain with `nat`

Such a chain's taps had been left out when plain TCP got its [four digests at a time](cheaper-taps.md#packets), which also fetch ahead. They now use it. Here the same program flushed each frame from the cache first.

| ns a packet, three runs in turns | Parcels alone | And this |
|---|---|---|
| `nat`, `normalize`, `reject` | 1,347; 1,329; 1,308 | 1,242; 1,289; 1,202 |
| No permissions, in that chain | 877; 904; 857 | 660; 673; 675 |

The first gains little, since copying or comparing a parcel has fetched its bytes already.

## Why it is safe

- **No lookalikes.** A frame is a parcel only if its connection's translation and offsets are known, and its data lies past all that the connection has sent. So its segments' families are their own digests, which the log must say as they enter.
- **The others differ as the first does.** The two frames have the same data, segment size, flags and rule for IP ids.
- **Nothing is judged without them.** A packet that leaves and fits no whole packet inside has all parcels unpacked first. So pieces, resets, errors and tampering meet the old code.
- A parcel that fails any of this is unpacked, which costs one more copy. A function that always cuts frames gains nothing.

## What the comparison found

`MergedTcp.U36_*` plays three streams with eleven kinds of harm, once merged and once cut apart, and compares the logs.

**We had thought that the logs would always be equal.** Five stories of 160 differed. In each, either of two twins could be taken to leave first, or a finding could suggest a permission or not.
The `Interior` prefers the packet that nothing has overtaken, and a first segment that entered late overtook all. Of 1,800 further stories, four differed in more: new connections that sent only zeros were tied otherwise.
So a first segment now overtakes only what truly entered before it. Unpacked segments still look as if they had entered later, which an honest function could also bring about.
The test holds the logs equal byte for byte without twins, and the kinds of tie equal with them.

In two of those four, the old code too failed to tie honest packets. The story's function shifts by exactly five segments, the witness has seen no SYN and has had no gap, and so a segment of zeros has another's numbers.
The `Interior` assumes that this does not happen by chance. With a random shift the odds are about 2^-32 for each segment inside, so we filed no bug.
