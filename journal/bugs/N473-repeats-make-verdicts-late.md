# N473: a few repeated packets put a busy chain seconds behind, if its taps are 20 ms or more from the verifier

Status: fixed

**Found by.** A tester (a model). The fix of [N470](N470-sums-add-up-out-of-step.md) caused it.

**How it showed.** At 60,000 packets a second, with one in 1,500 sent twice and a round trip of 30 ms, 3% of packets had a timely `clean`, and the median verdict took 7 s.

**Cause.** Each run with a repeat is read in full. A hop asked ahead only while run after run needed that, so it paid a round trip for nearly each.

**Fix.** While a hop waits, it looks at the traces that its later runs will probably take, and asks at once for those that hold a repeat.
It does so only for runs of 256 packets or more. Asking for all made a seeded test fail ([N472](N472-copies-dropped-as-a-replay-begins.md)). The table is from before that limit.

| Packets a second | Round trip | Timely coverage before | After | Median delay after |
|---|---|---|---|---|
| 60,000 | 30 ms | 3% | 96% | 0.9 s |
| 60,000 | 60 ms | 0% | 98% | 1.4 s |
| 30,000 | 50 ms | 0% | 97% | 1.2 s |
| 85,000 | 20 ms | 10% | 98% | 0.6 s |

Each is one run. The last three "before" are the tester's.

**Test.** `Keepalives.RepeatsInABusyChainWithDistantTapsDelayNoVerdict`, in simulated time. `tests/bugs/verdicts/repeats_make_verdicts_late.py` shows it on the real programs, and needs cores to itself.

**Cost.** What is left of N470's: each hop adds a round trip, so the first row's median was 0.5 s before that fix, and its verifier used 0.7 s of CPU in 15 s where it now uses 1.6 s.
