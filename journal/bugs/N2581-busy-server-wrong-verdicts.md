# N2581: A CPU that joined another's hold queue could take its timer, and then reordered a connection or stood still for 50 ms.

Status: fixed
Class: HARM

**Found by.** A developer (a model), in the third of three runs of `bench cluster --attach kernel --seconds 10 --rate 300000 --servers 1` at 7b8ace19, on a quiet machine. Another traced it.

**How it showed.** `wrong_verdicts` was 5, and the run's `violations` were not kept. That figure counts every broken promise, and not only verdicts.
In 24 more runs, two at a time on 32 cores, there was none. At `--rate 100000` on four cores, 12 of 20 runs had 1 to 4, and all were `connection_reordered`.
We take the first five for the same, since their count fits and no other kind showed in 44 runs. That cannot be proved now.

**Cause.** Whoever adds to a queue also runs it. A CPU joined another's queue while its *last* plug was not yet due, but a spell has several. If an earlier one was due, and its owner's timer a little late,
the joining CPU let it go, and Linux set the next timer on that CPU. The queue still named its old owner. So frames left by a CPU that nobody waited for, and the owner's next frame passed them.
And if the joining CPU then waited for the spell's end, it kept its own timer from running until it gave up, 50 ms later. A log of the programs' steps showed that 28 times in one run of 6 s.

**Fix.** A queue notes when each plug is due. Another CPU joins only while a plug is at the head and stays there for 0.1 ms, and otherwise waits for that or for the spell's end.
If it stalls in between and lets a plug go after all, the queue becomes its own.

**Cost.** 128 KiB a tagger, and short waits as each plug leaves.

**Ran.** That bench on four cores then had no violation in 12 runs. The 99th percentile of added delay had been about 51 ms in 15 of the 20 runs. It was now 4 to 19 ms, on a busier machine.

The first command had no violation in six runs on a quiet machine at 79772c4a, which has N2860's and N2861's fixes too. Timely coverage was 99.4% (97.3 to 99.7), and 92,600 packets/s were covered a core (81,800 to 96,400).
The three runs at 7b8ace19 had 99.4% (99.4 to 99.9) and 97,000. The two were not run side by side.

**Wrong guesses.** The limit of 500 packets, the lab's sender, and the ifb device's several queues.

**Test.** `SlowCpuGatesTest.N2581_*`. A first one looked for the reordering itself, and was unsteady both ways.
