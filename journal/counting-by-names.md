# Counting by names

[The first count](coarse-counting.md) compared counts and sums at markers, so that its cost did not grow with the rate. It missed single drops in five cases ([N4150](bugs/N4150-count-misses-some-drops.md)).
A model wrote and tested what follows. [counting.md](../src/verify/counting.md) has the design.

## No small summary will do

A link may hold a packet for 3 s, and may reorder. Take the packets that enter in 100 ms, and those that leave in the next 3 s, among others. To tell a drop in time is to say whether the first set lies within the second.
That is set disjointness, for which two parties are known to need as many bits as there are packets, even by chance. So a link that stirs its packets can hide a drop from any summary of fixed size, for as long as it goes on.
This is an argument from memory of that theorem, and no proof: it leaves out the 400 ms for an overtaken packet, which only changes the constant. It told us to stop looking for a better sketch.

| Option | Outcome |
|---|---|
| Lanes cut by time | Reasoned. It adds across instances, but needs an instant when a lane has nothing inside. A delay of 1 ms at a million packets a second leaves none in 64 lanes. |
| A second sum, or an invertible sketch for each interval | Reasoned. The difference of two sketches also has all that is in flight at the cut, and the link chooses how much that is. It does not see through copies either. |
| Sketches, and a question where they fail | Reasoned. It needs all of the last row, and more. |
| **Each packet's digest, ticked off in a table** | Built. It is the core's rule 2, without blocks, timing or recovery. |

## Cost

One hop at a million packets a second, in a loop of its own over `Transit` and `Tally`. Three runs on a busy shared machine.

| | ns a packet | Memory |
|---|---|---|
| A tap makes and encodes a tally | 5.9, 2.4, 2.1 | None kept. The old tallies kept up to 85 MB of digests, and were never timed. |
| A hop that passes packets at once | 9.9, 10.5, 10.0 | Under 1 MB |
| The same, with a shadow in the first 3.5 of 8 s | 26, 24, 24 | 9 MB |
| Junk | 3.7, 2.0, 2.1 | None |
| A hop that holds each for 1 s | 94, 96, 110 | 31 MB |
| A black hole | 62, 55, 55 | 31 MB |

That leaves out TLS and the sockets, for 8 bytes a packet at each point, and the ties of a function that rewrites.

**The price** is that the verifier's work now grows with the rate: about 70 to 170 ns for a packet that passes seven hops. If it cannot keep up even so, its taps let packets go, and those are lapses.
A hop that keeps order could be matched without a table, at about 1 ns. We left that out, since the table is also what knows copies.

## With real processes

Inline taps and one function on three cores of a busy machine, with `memory_mib = 12` and 500 packets a second. The last link injected for 9 s, the first dropped 100 packets in 14 s, and the verifier was paused for 0.8 s.
Each row is one run, with two spells. The verifier's CPU was not measured.

| Junk a second | Drops told | Injections told |
|---|---|---|
| 1 million | 100 | 8,974,611 of 8,999,900 |
| 2 million | 100 | 12.3 of 18.0 million. We did not trace the rest; the exit may have overflowed. |

## Wrong guesses

- That the table alone is sound. After a lapse, an unlogged packet can take its twin's entry, and a stream of copies carries the debt on for ever. So a drop is dated from when its name was last absent, and a shadow recalls names.
- That `Forgotten` would do for that. By its design it takes eight probes and 3 bytes a name, or 75 MB for seven hops at a million a second. `RecentNames` takes one word, and mistakes more.
- That a seam needs a moment that no drop straddles. It is simpler for the count to tell past its checkpoint, and list that. The wait for such a moment, and a spell's overtime, are gone.
- That a saved core has decided all extra packets up to its present. It dates one by its run, so it may have left 250 ms of them, and then excuses those. Reaches of 0 and 150 ms each lost one or two of 400 injections.
- That a tagger always keeps 4 s for a count. A new owner forgot how far back that was, so a count soon after a crash began in a shadow on the first link.
- That one list of what was told ahead could serve a core and the next count. The core uses it up. With real processes, a relapse then told 262,000 of 9 million injections twice. No simulated test had had a flood at a seam.

## What is left

[Envelopes and old packets](counting-envelopes-and-old-packets.md) came later. [N5700](bugs/N5700-count-just-after-new-key.md) is open. And a core after a count may take its first injection for one that the count has told, if the same hop made both within a run's time. Listing names would mend that.

## Memory

At first the count did not keep to its tenant's share. `FloodMemory.K59_IfALinkSwallowsIt` allows 2 MB for a black hole of 400,000 packets, and it took 11 MB. A second model mended that, and left the test as it was.

| Step | MB |
|---|---|
| The tables, the filters and the waiting names take their caps from the share. A tap gives only so many names in an answer. A log is read past its cap only if the next step needs it, where it had a lead of 0.5 s. | 2.00, and still 9 bytes over |
| A place in each log is kept for every 50 ms, and not for every run | 1.88 |
| A hop has room for 1,680 entries at least. With 468, as a budget of 1 MiB gave, a chain of 50,000 packets/s had only 10 of its 15 drops told. | The same table |

About 0.7 MB of that is the simulation's own, and 0.5 MB the last 0.1 s of three logs.

A smaller table would have left most of that black hole untold, so entries with no room are now kept as a number. We first meant only an exit with no entry to pay one off. But an unnamed packet can take its twin's entry, and the twin may leave after the first one's limit, which would accuse an honest link.
So every exit pays. The debt of a lapse then rolls forward, so it is dated from when the hop last had no unnamed entry.

Each of a tenant's counted chains takes its caps from the same share, so many at once can pass it. That is part of [K59](bugs/K59-memory-past-its-limit.md).
