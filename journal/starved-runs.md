# Wrong verdicts on starved cores

    chainwitness-lab bench cluster --rate 16800 --chains 27 --servers 4 --repeats 0.01 --seed N --data-dir D --verdict-log V

On one or two cores of a shared machine, the lab's own stages lose a tenth to half of these packets, and hold most of the rest for seconds. Timely coverage is under 4%.
That is no use as a benchmark, but it is the hardest live test of counting that we have: 100,000 real drops a run, among copies, while verifiers skip their backlogs.

## Every run

| Build | Seed: wrong verdicts |
|---|---|
| Before | 101: 10. 102: 18. 103: 33. 104, with `--tamper 0.001`: 9 |
| With N1441, N1442 and half of N1680 | 201: 202. 202: 1. 205: 1. 203, 204, 206, 207, 208: none |
| With N1681 and N1682 | 303: 2. 304: 1. 301, 302, 305: none |
| With all | 401 to 410: none |
| Later, with the cheaper lab, on one core | 501: none |

Seeds 103, 104 and the odd ones from 201 had `--strays 10`. Seeds 102, 104 and 206 to 208 had one core. Seeds 401 to 410 ran two at a time, each on two of three cores.

## Causes

| Symptom | Whose | Cause | Evidence |
|---|---|---|---|
| A `modify` or `reroute` sequel (N1441) | product | A held copy's arrival was paired with another copy's loss | Every connection that we looked up had copies, and had lost one. 400 copies on a link give 200 such sequels in a unit test. |
| An `inject` sequel (N1441) | checker | The verifier had skipped its backlog between a drop and its late arrival | Seed 102: held for 17 s, across a `tap_blind` record |
| A drop of an injected packet (N1442) | lab | Its wait in a socket was not counted | Seed 103: told as dropped 3 s after the firewall, with no slip there |
| `false_clean`, or a drop in the wrong copy's block (N1680) | checker | A held copy passed for a later one that was lost | Seeds 101, 303 and 304, by each copy's slips |
| 202 drops at a function (N1681) | lab | Late copies seemed to overtake | Inferred: they were of the second in which it worked off a backlog of 3 s |
| `finding_missed` (N1682) | checker | The finding was not yet due | Seed 104 |

A run prints only a few examples of each violation, and we traced a sample of those. **The single drops of seeds 202 and 205 were not traced.** The first had no record, since `deeds.log` did not name the connection of a packet that was held and then delivered.
It now does. The second's record we deleted by mistake. The first looks like N1680 or N1681.

## Wrong guesses

N1441's first entry blamed the checker, and proposed a second half for every hold. That would have hidden the product's bug. A reviewer (a model) refused it, since the core means to say nothing of a plain late arrival.

`--repeats` was thought to send identical copies. It keeps each copy's serial number in the Ethernet source address, which is part of the envelope. So they are identical only to a function. That accident is what showed N1441, and we left it.

## The fix to the core

The twin of a half was its mate in the matching, or one of the first 64 with its bytes. To look further would cost a stream of n copies n² steps. To put the exact class first among the matching's keys would halve the reach of every search.
So unpaired halves are listed once more, under their class alone, and the oldest is found in one step. Halves beside a gap are not listed, so a full ring costs no more than before.
