# Fitting spells to queues

A spell's frames leave at once. One limit for all spells was wrong both ways: 512 packets overflowed a veth's ring (H414), and 128 still overflowed a short shaper (N2323) while it cost a busy server its coverage (N2440).

The rule now: **a spell holds at most half of what the shortest ring or queue of its host takes.** The process lists them, and the program charges each frame the greatest of its shares of packets, frames and bytes.

## Options

We set out to pace the release. Only the last row was built. The others are reasoned from how the queues work, and none of them was measured.

| Option | Outcome |
|---|---|
| Plugs between the frames, so that they leave at most twice as fast as they came | A backlog must leave faster than it came, so this still overflows a shaper that is over half full. A late timer leaves tokens that undo the pace. A flood must still end the spell at once. The verifier expects held packets at the spell's end, and another CPU could not join a queue that keeps opening. It would help queues on other hosts, as nothing else here does. |
| The `peakrate` of the queue's own `tbf` | Lateness cannot undo it. But a spell is ended by making the queue drop its head, and with frames waiting for tokens it would drop those. |
| Portions of 64 entries, as Linux sends them, with fillers to weigh each train | It keeps step with a ring that the same CPU empties, but not with a shaper, or a ring that another CPU has. |
| Shrink the limit when packets are lost | The first loss accuses a function, and so does each later try of a larger limit. |
| **Read the queues' lengths** | Built. Nothing need be lost first. |

Nothing tells which way a frame will go, so every queue in the tagger's network namespace counts. To keep a slow guest's shaper from shortening everybody's spells, a `tbf` counts only if it can send half of its
queue and burst within `max_delay`: a hold adds no more than the shaper would have sent meanwhile. One packet may always wait.

Only chains that share trains get more than 128 packets, since there may be a small ring out of sight. A lone chain had no `timing_noise` [at either limit](holding-on-evidence.md#what-the-smaller-limit-costs).

## Numbers

`bench cluster --attach kernel --seconds 10 --rate 300000 --servers 1`, in three alternating runs on a quiet machine with 32 cores. The programs differed only in the limit.

| | 128 packets | 500 |
|---|---|---|
| Timely coverage, % | 88.2, 90.1, 99.0 | 99.9, 99.4, 99.4 |
| Covered packets/s a core | 76,041, 79,692, 92,163 | 96,976, 101,356, 96,362 |
| Held, % | 10.9, 11.2, 11.1 | 30.7, 24.4, 27.9 |
| Added delay at p99, ms | 5.9, 5.6, 4.8 | 5.1, 4.3, 5.3 |
| Wrong verdicts | 0, 0, 0 | 0, 0, 5 ([N2581](bugs/N2581-busy-server-wrong-verdicts.md)) |

## What went wrong

The first build held nothing at all. The tap's own cutting devices have a queue of one frame, and were counted. They are now left out, and that is why one packet may always wait.
