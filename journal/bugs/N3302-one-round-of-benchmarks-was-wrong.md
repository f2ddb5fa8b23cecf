# N3302: For five minutes on one fresh machine, the lab's checker rejected many verdicts in every benchmark, most likely since the wall clock stepped.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the first of three rounds of [the last benchmarks](../../docs/performance.md) at a060656f, on a VM of 32 cores that ran nothing else.

**How it showed.** Five new clusters in a row failed, from about 8 to 13 minutes after the builds began. The next two rounds had no wrong verdict. Nor had three rounds of 27175e74, of which one ran just before and one just after.

| | `block_skipped` | `packet_count` | `policy_count` | `false_clean` | `false_tampered` | Timely coverage |
|---|---|---|---|---|---|---|
| Typical servers | 1,118,457 | 10,471 | 0 | 23 | 13 | 0% |
| With repeats | 16,731 | 18,218 | 16 | 2 | 1 | 3.4% |
| A busy server | 59,608 | 30,089 | 703 | 10 | 10 | 7.2% |
| Quiet servers | 2,198 | 1,053 | 5 | 0 | 0 | 4.9% |
| Overload | 3,307 | 9,417 | 13 | 4 | 4 | 0.2% |

No packet was lost. The checker's examples and the nodes' logs were not kept, and the machine is gone.

**Cause.** Not traced. It outlived the processes, so it lay in the machine's state or the time. The checker finds a packet's block by its dates, so verdicts whose dates are off from the lab's clock would look so.
The lab reads the wall clock once, so steps of that clock would do it, but none was seen or ruled out. Nor is a fault in the recent changes to dating.

**Tried.** A low uptime alone does not do it. In a time namespace whose clocks read 550 s, one small run in the kernel and one inline were right.

A developer (a model) then ran the typical servers (without `--against-untapped`) on another fresh VM of 32 cores, at 73ce32a2 and 5661dd5b in turn, four times each, at uptimes of 480 to 750 s.
No run had a wrong verdict, and timely coverage was at least 99.97%. Sampled every 10 ms, the wall and monotonic clocks moved at most 0.004 ms a run against the raw clock, with no step over 0.016 ms.
That neither shows nor rules out a fault of the first machine's clock. a060656f was not run.

**What is inferred.** A study (a model) stepped the wall clock for its own processes, and compared the checker's counts. These are not our own runs.

| | `block_skipped` | `packet_count` | `false_clean`, `false_tampered` | Coverage |
|---|---|---|---|---|
| Quiet servers, as recorded | 2,198 | 1,053 | 0, 0 | 4.9% |
| Set back 150 us every 10 ms | 2,083 | 1,050 | 0, 0 | 6.4% |
| With repeats, as recorded | 16,731 | 18,218 | 2, 1 | 3.4% |
| The same steps, scaled up from a fifth | 20,060 | 20,870 | 0, 0 | 2.0% |
| Typical servers, as recorded | 1,118,457 | 10,471 | 23, 13 | 0% |
| One step of 13.3 s forward, scaled likewise | 944,800 | 7,850 | 40, 40 | 8.4% |

Under the steps the product's own outcomes stayed as in the control. So that machine's clock most likely jumped forward, and was then set back again and again, and the fault was the lab's: it finds a packet's block by date, and read the wall clock once.
**That is an inference from the fit.** No step was seen on that machine, which is gone. Nothing says what set its clock, or why that round used 46% more CPU, and the busy and overload rows were not played.

**Fix.** The lab watches the wall clock. A step is the violation `clock_stepped`, which says that the run proves nothing. And every benchmark prints its examples of wrong verdicts on stderr, so that a script which keeps only some figures cannot lose them.

**Test.** `ClockWatch.N3302_*` gives the watch steps and slow readings. It is new code, so it was not run without the fix. The study saw the violation under real steps, and not without.
