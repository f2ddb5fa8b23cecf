# What taps cost between packets

**The problem.** A typical server should cost 0.05 cores in all. Its taps and verifier woke about 450 times a second, and on our shared virtual machine a wake-up with cold caches takes 60 to 170 µs.

All figures are from single runs on three shared cores, of `bench cluster --attach kernel --rate 8400 --chains 27 --servers 4 --ledgers 1 --replicas 1`. They are each thread's time and voluntary switches over 4 s, for one server.
Two runs of the old build differed by 15 to 20%. A comparison on a quiet machine failed, since that kernel refused the taps' program at both commits.

| Threads | Wake-ups/s before | After | Cores before | After |
|---|---|---|---|---|
| Audit | 126 | 9 | 0.022 | 0.004 |
| The taps' pulls, which also read the rings | 95 | 67 | 0.031 | 0.023 |
| The taps' data threads | 91 | 84 | 0.011 | 0.010 |
| Verifier | 139 | 101 | 0.029 | 0.022 |

The first row is the gain of one process with one audit thread. The others are that of fewer polls.

## The audit

We expected TLS to lead the profile. It was the audit, at 21%: each of five taps had a thread that compared its hooks with their links' counters every 40 ms.

| Option | |
|---|---|
| Sample in each pull | No thread, and no lag. But a witness is pulled by several verifiers, so it saves no samples, and a wait for Linux's interface lock would spoil the pull's reading of the clock. |
| **One thread for the process, every 120 ms** | Chosen. It goes back to 40 ms while any hook is new or in doubt, so a bypass is believed as soon as before, once it is first seen. Verdicts wait 40 ms more on average. |

## One process

Each tap keeps its own event loop, port and certificate, on a thread of its own. One loop for all would save no wake-up, since each pull comes by itself, and a busy witness's long answer would hold up the exit's.
By itself the shared process saves no time that we could measure. It lets the taps share the audit.

We did not build one request for all of a process's taps. A verifier polls a chain's taps in order, 4 ms apart, so its own tagger and exit cannot share one.
Its 20 witnesses are on 20 servers, in a fleet of any size.
