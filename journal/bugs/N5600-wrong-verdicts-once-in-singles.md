# N5600: One run of a busy server with single packets, on an overloaded machine, had five wrong verdicts.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), timing [the taps](../cheaper-taps.md) with `bench cluster --attach kernel --ledgers 1 --replicas 1 --seconds 8 --seed 7 --rate 60000 --servers 1 --trains-from 10000000`, on four cores of a machine with a load of 90.

**How it showed.** Only as `wrong_verdicts` of 5, with 99.3% timely coverage. The developer's script kept nothing else, so the class is a guess, and the lab may be at fault. The taps switched 900 times a second, against 600 in most runs.
The programs were 93e13118's, with the taps' quick paths and the tagger's sleep.

**Tried.** 52 other runs of those programs had none: 28 with the same command, and 24 at 45,000 packets a second, two at once.

**Reproduced** by another developer (a model), with that command and eba5e3e6's programs, four runs at once on four cores each, at a machine load of 20 to 90. `wrong_verdicts` counts every broken promise, and not only verdicts.

| CPUs were taken away | Runs | With any | Kind |
|---|---|---|---|
| Only by the machine's load, or by other tasks for 5 to 300 ms | 101 | 0 | |
| By a tc program on the packets' way, as a host does, for 5 to 40 ms | 15 | 0 | |
| The same for 5 to 320 ms | 69 | 11 | 10 had 1 to 81 `connection_reordered`. One had a `packet_count` and a `false_clean`. |
| The same, with no frame held | 17 | 0 | |
| That, and the lab's threads moved every 10 ms | 14 | 8 | 1 or 2 `connection_reordered` |

**Causes.** Those runs had three, and each is mended.

1. The product passed a CPU that had stalled for 50 ms ([N1686](N1686-stalled-cpu-reorders.md)).
2. The lab's source passed its own packets ([N6100](N6100-labs-source-overtakes-itself.md)).
3. The checker ended a run before its last verdict ([N6101](N6101-checker-ends-a-run-early.md)).

With stalls and moved threads, and the second mended, the old product reordered in 3 of 9 runs (15, 44 and 53 packets). The new one did in none of 9, nor of 15 with the old lab. With no frame held, none of 8 did.

**How strong that is.** The first run's details are lost, so **that its five were of these kinds is an inference.** For it: in 216 runs of the old programs, most of them harsher, no verdict was wrong. Two runs on 30 real machines with a tenth stolen,
which are not ours, also had only `connection_reordered`, 26 and 1. So did [N2581](N2581-busy-server-wrong-verdicts.md)'s. Against it: load alone reproduced nothing, so the first run's host must have stolen time, which nobody recorded.
And we ran eba5e3e6, not 93e13118. Of the wrong answers mended between them, all but one need a new key, a NAT, a switched link or a second machine. The one is N5406, which needs a chain that is only counted, and 99.3% coverage leaves little room for that.

**Test.** Those three bugs'. `--json` now prints each violation's examples on stderr too, so a script cannot lose them again.
