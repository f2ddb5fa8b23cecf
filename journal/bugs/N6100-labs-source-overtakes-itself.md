# N6100: The lab's source overtakes its own single packets when a CPU stalls, and the checker blames the tagger.

Status: fixed
Class: TEST

**Found by.** A developer (a model), reproducing [N5600](N5600-wrong-verdicts-once-in-singles.md). [N1686](N1686-stalled-cpu-reorders.md) had guessed it.

**How it showed.** With no frame held, stalls of up to 320 ms and the lab's threads moved every 10 ms, 8 of 14 runs had one or two `connection_reordered`.

**Cause.** After a stall Linux leaves the rest of a CPU's backlog to `ksoftirqd`. If the source is moved meanwhile, its next batch passes that rest.

**Fix.** A trailer follows each of a source's batches through the backlog. Until it is through, no other CPU sends the next. It does not wait for held frames, so the tagger is tried as hard as before: the old one still reordered in 3 of 9 runs.
The same 8 runs with no frame held then had none. It costs the lab two turns in a backlog for each batch, which was not timed.

**Left.** Trains, and packets for another machine, go by socket and have no trailer. A stray `connection_reordered` there may still be the lab's.

**Test.** None but those runs, which need a stall at the right moment.
