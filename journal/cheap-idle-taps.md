# What taps cost between packets

**The problem.** A typical server should cost 0.05 cores in all. Its taps and verifier woke about 450 times a second, and on our shared virtual machine a wake-up with cold caches takes 60 to 170 µs.

All figures are from single runs on three shared cores, of `bench cluster --attach kernel --rate 8400 --chains 27 --servers 4 --ledgers 1 --replicas 1`. They are each thread's time and voluntary switches over 4 s, for one server.
Two runs of the old build differed by 15 to 20%. A comparison on a quiet machine failed, since that kernel refused the taps' program at both commits.

| Threads | Wake-ups/s | Cores |
|---|---|---|
| Audit, before | 126 | 0.022 |
| **Audit, after** | **9** | **0.004** |
| The taps' pulls, which also read the rings | 95 | 0.031 |
| The taps' data threads, mostly the tagger's | 91 | 0.011 |
| Verifier | 139 | 0.029 |

So a server still wakes over 300 times a second, against a floor of about 100.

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

## Fewer polls: built, and taken back

Any chain of 40 packets a second asks for a poll every 80 ms once its verdicts trail by 750 ms. With a beat of 720 ms they nearly always do.
The commit "Poll between sweeps only for late or very fast chains" deletes that rule, and the next but one restores it. One run of each, as above but at 4,200 packets a second for each server, with a carrier:

| For one server | With the rule | Without |
|---|---|---|
| Wake-ups/s of the taps' pulls; of the verifier | 105; 182 | 71; 117 |
| Their cores | 0.043; 0.045 | 0.032; 0.032 |
| Verdict delay: median; p99 | 877; 1,524 ms | 1,004; 1,614 ms |
| Timely coverage | 100% | 100% |

The second column still polled at an age of 1.3 s. That is the largest gain left here. But a verdict that just misses a sweep then waits 240 ms for the next.
So a tampered guest delayed its neighbours by 83 and 124 ms, where `Folding/TamperedGuest` allows 40, and a host's slowest verdict took 1.04 s, where `Folding` allows 1. We did not loosen those tests.
A better rule would poll once, when the oldest round can first be decided, and again only if that fails. The judge knows that time, and the age of the last verdict does not give it.
