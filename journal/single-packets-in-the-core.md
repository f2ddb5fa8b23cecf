# A short way through the core for packets without copies

A packet cost the core 1.2 to 1.6 us on a quiet machine ([deciding-by-counts.md](deciding-by-counts.md), not our run), and a shed one too much memory ([N1220](bugs/N1220-shed-packets-cost-memory.md)).
At each of seven hops it became a class of 240 bytes and then a claim of over 100, and each tick looked at every class twice.

Nearly every class is one healthy packet that enters and leaves. That is now a `Single` of 64 bytes, and its claim a pair of ids. It is unfolded into a class as soon as anything else is to be said:
a copy enters, its exit is late, harmed or in a shadow, a stranger may be it, or a limit is near. Unfolding changes no answer, so the rules stay written once, but for the few lines of a plain cut.
A tick looks at the singles only once a limit has reached the oldest. The saved form is unchanged.

Eight points, a firewall that blocks 1%, runs of 240 ms or 512 packets, and the core alone. Three alternating runs each, in CPU time. The machine's load was 170 on 32 cores, which about doubles every time.

| Packets/s | Before, ns a packet | After | Memory before | After |
|---|---|---|---|---|
| 625 | 3,302; 3,322; 2,596 | 1,276; 1,386; 1,133 | 0.9 MB | 0.5 MB |
| 4,200 | 2,395; 2,698; 3,265 | 1,023; 1,088; 1,194 | 5.5 MB | 3.0 MB |
| 300,000 | 3,102; 3,245; 3,166 | 1,979; 1,976; 1,760 | 113 MB | 98 MB |

Unfolding everything to save it doubled a checkpoint's time, from 2.2 to 4.1 ms. Each single is now written as it is.

## What is left

This is far from the floor, which is one comparison for each run that balances. Half of what remains is the hash map of each hop, and a tenth copying sightings. A sieve for whole runs would remove both, and the
20 kB that a checkpoint takes at 4,200 packets/s. We did not build it. It must know that no packet of the run has a copy inside any hop or among the blocked ones, which is still one look-up a packet, but one for all seven hops.
