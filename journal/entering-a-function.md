# When a packet is inside a function, in capture files

**The problem.** `verify` put packets inside a function by the entry capture. With `normalize` it put in every packet without TCP data that it had read, seconds early, so frames were tied to lookalikes of other times (H807 to H810, H826, H829). And it walked them in the order in which they had been added, so a packet that a later capture was the first to hold could wait for ever (H805, H819).

**The rule now.** Packets wait in order of time. One goes in when it is due by the clock, and once the capture before the function has shown it, unless that capture says that it lost frames. A bare segment looks 10 ms ahead, and 400 ms only if nothing timely fits.

The figures are our runs of the tester's random checkers. Each is the number of seeds with that fault.

| Build | `random_firewall` 0 to 400: honest accused | told twice | untold | `random_chains --dupacks` 0 to 120: any fault |
|---|---|---|---|---|
| Before | 47 | 99 | 4 | 10 |
| By the clock alone | 4 | 9 | 4 | 0 |
| And by kept numbers | 0 | 5 | 4 | not run again |

**Our wrong guess** was that the clock is enough. Two of those four were firewalls that keep their numbers, which had never been accused. All four block SYNs, so we took it that a frame was tied to a blocked SYN before there was a clock, where putting everything inside had let the one with the same numbers win. So a SYN, and any bare segment before the first tie, now first looks outside for its own sequence number.

**Not done.** The review proposed to delete the second `Interior` and to enter strictly in the input capture's order. We kept it for a frame that is of nothing due, as after a step of the clock. Bare segments that it finds are believed only if they are the next to enter.

**What is left.** Eight of the nine faulty seeds are replays by the function itself, which take the place of a lookalike up to 400 ms ahead (H828). No harmed packet was vouched for. `random_ways` 0 to 120 has the same six faulty seeds before and after, all with snapped or lossy captures.
