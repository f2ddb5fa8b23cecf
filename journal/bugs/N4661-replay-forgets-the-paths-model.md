# N4661: After a handoff up to 6 blocks in 100,000 are only intact that would have been clean, so `bench failover` exits 1.

Status: fixed
Class: CAUTIOUS

**Found by.** The runs of [N4301](N4301-failover-bench-unknown-blocks-vary.md). [failover.md](../failover.md#the-guess-of-the-paths-delay) had foreseen it.

**How it showed.** With `--flows 100000 --rate 200000 --seconds 16 --disturb-after 8 --seed 3`, one move had 31 fewer clean blocks of 1.8 million, and another 97. The first one's examples were of one slow chain. No verdict is wrong.

**Cause.** A replay begins with an empty `PathModel`, so a MAC that was only just confirmed may not be again. A tester (a model) had each round begin with an empty one. The three runs then had the same count of clean blocks, 324 fewer than with the model (1 run each).
Two to four blocks still differed, but were intact in both. Those that we read in another run differed between `timing_noise` and `too_few_carriers`.

| Option | Verdict |
|---|---|
| Learn nothing across rounds | It costs more than a handoff does, and all the time. |
| Save the model with the checkpoint | It has 5 KB, and only a slow chain needs it, whose checkpoint is far smaller. It must be the model as of the oldest untold round. |
| Save only its usual delay and deviation | Not tried. It would make the difference rarer, and not end it. |
| Let the benchmark pass with `marginal` verdicts | That mends nothing. |

**Seen again** with 250,000 flows, in about a third of the recordings: 48 to 746 blocks of 4 million. Where we looked they were of one chain, once of 2,500 packets/s, and two kills of one recording nearly always had the same count.
So it is a whole round, and not only slow chains need the model.

**Fix.** A checkpoint has the model as of the oldest round that awaits its verdicts, rounded to a few hundred bytes (`MacReader::lesson_before`). Only later rounds may use it, since a bet is fair only if its stakes owe nothing to its own symbols.

| Of 100 rounds of a slow chain with four paths | A replay confirms with the very same packet |
|---|---|
| With an empty model | 1 |
| With the saved one | 97 |

**What is left.** The model is rounded, so a replay may need a packet more or fewer. A verdict changes only if that was the last one that the tagger held, and then either way.
To be exact, each owner would have to round its model in every round, and forget all but 32 connections. That would cost every chain coverage. Saving all 7 KB would about double the ledgers' bytes at 500,000 flows, by estimate.

**Test.** `Lessons.*`. The first holds both rows.
